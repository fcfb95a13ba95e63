"""A copy of a production volume and its state files, which later stands for an old disk."""

import random
import shutil
import subprocess
from dataclasses import dataclass
from pathlib import Path


def copy_files(paths: list[Path], directory: Path) -> None:
    """Keeps holes and modification times."""
    subprocess.run(["cp", "--preserve=timestamps", "--sparse=always", *paths, directory], check=True)
    subprocess.run(["sync", *(directory / path.name for path in paths)], check=True)


@dataclass
class VolumeSnapshot:
    volume_path: Path
    directory: Path

    def save_files(self) -> None:
        """The splitter may be running. Replaces an earlier snapshot."""
        shutil.rmtree(self.directory, ignore_errors=True)
        self.directory.mkdir()
        state_paths = self.volume_path.parent.glob(f"{self.volume_path.name}.*")
        copy_files([*state_paths, self.volume_path], self.directory)

    def restore_files(self) -> list[str]:
        """Puts back the volume, and in half of the calls its state files. The splitter must not be running."""
        paths = random.choice([sorted(self.directory.iterdir()), [self.directory / self.volume_path.name]])
        copy_files(paths, self.volume_path.parent)
        return [path.name for path in paths]
