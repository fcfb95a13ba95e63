"""Steps that the tests of rollbacks, failovers and failbacks share."""

import shutil
import tempfile
from pathlib import Path
from typing import Callable

from .cluster import DEFAULT_GROUP, Cluster
from .commands import Json
from .volumes import hash_volumes
from .waiting import wait_until


def fail_back(cluster: Cluster, **options: object) -> Json:
    return cluster.run_admin_command("failback", DEFAULT_GROUP, yes=True, **options)


def roll_back(cluster: Cluster, when: str, **options: object) -> Json:
    return cluster.run_admin_command("rollback", DEFAULT_GROUP, at=when, yes=True, **options)


def wait_for_restore_phase(cluster: Cluster, phase: str) -> None:
    def is_in_phase() -> bool:
        return bool(cluster.get_group_status(site="recovery").get("restore", {}).get("phase") == phase)

    wait_until(is_in_phase, f"phase={phase}")


def hash_salvage(cluster: Cluster, salvage: str) -> dict[str, str]:
    image = cluster.run_admin_command("salvage", "open", DEFAULT_GROUP, salvage)
    hashes = hash_volumes(image)
    cluster.run_admin_command("image", "close", image["image"])
    return hashes


def save_volume_files(cluster: Cluster, volume: Json) -> Callable[[], None]:
    """Copies the volume's file and state files, and returns a function that puts them back."""
    path = Path(volume["path"])
    saved_directory = Path(tempfile.mkdtemp(prefix="saved-", dir=cluster.directory))
    for file_path in path.parent.glob(f"{path.name}*"):
        shutil.copy2(file_path, saved_directory)

    def restore_files() -> None:
        for saved_path in saved_directory.iterdir():
            shutil.copy2(saved_path, path.parent)

    return restore_files
