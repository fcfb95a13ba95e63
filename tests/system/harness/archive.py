"""The commands that read a cluster's archive without the cluster."""

import contextlib
import hashlib
import tempfile
from collections.abc import Iterator
from pathlib import Path

from .cluster import DEFAULT_GROUP, Cluster, parse_point
from .commands import Json, run_tidemark
from .waiting import wait_until


class Archive:
    def __init__(self, cluster: Cluster, url: str, binary_path: Path | None = None) -> None:
        self._cluster = cluster
        self._binary_path = binary_path
        self.url = url
        self.key_path = cluster.directory / "credentials" / "archive.key"

    def list_group(self, **options: object) -> Json:
        options = {"key_file": self.key_path, "group": DEFAULT_GROUP} | options
        (group,) = run_tidemark("archive", "list", self.url, binary_path=self._binary_path, **options)["groups"]
        return dict(group)

    @contextlib.contextmanager
    def export_point(self, at: str, **options: object) -> Iterator[Json]:
        with tempfile.TemporaryDirectory(dir=self._cluster.directory) as directory:
            options = {"key_file": self.key_path, "group": DEFAULT_GROUP, "output_directory": directory} | options
            yield run_tidemark("archive", "export", self.url, binary_path=self._binary_path, at=at, **options)

    def wait_until_trimmed(self, point: str) -> None:
        def is_trimmed() -> bool:
            return parse_point(self._cluster.list_points()["journal_first"] or "0.0") > parse_point(point)

        wait_until(is_trimmed, f"the trim of point={point}")

    def wait_for_first_snapshot_point(self) -> None:
        """Afterwards, new writes are only in logs. Otherwise the first snapshot can include them."""
        self.wait_for_point(self._cluster.create_bookmark()["point"])

    def wait_for_point(self, point: str) -> Json:
        """Returns the field `archive` of the first status whose latest_point has reached `point`."""

        def get_caught_up_status() -> Json:
            status = self._cluster.get_group_status(site="recovery").get("archive") or {}
            return status if parse_point(status.get("latest_point") or "0.0") >= parse_point(point) else {}

        return wait_until(get_caught_up_status, f"point={point} in the archive", 180)


def hash_export(archive: Archive, at: str, **options: object) -> dict[str, str]:
    with archive.export_point(at, **options) as image:
        return {
            entry["name"]: hashlib.sha256(Path(entry["path"]).read_bytes()).hexdigest() for entry in image["volumes"]
        }
