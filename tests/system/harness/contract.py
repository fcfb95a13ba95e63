"""The command-line contract as assertions, and a reference model of volumes that libnbd writes."""

import hashlib
import json
import random
import re
from typing import Callable

from .cluster import DEFAULT_GROUP, Cluster, parse_point
from .commands import CommandError, Json
from .volumes import connect_nbd

SITES = ["source", "recovery"]
BLOCK_BYTES = 4096
EXIT_STATUS_NOT_OFFERED = 3
TIME_PATTERN = re.compile(r"\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d\.\d{6}Z")
STATES = {"initializing", "replicating", "tracking", "resyncing", "paused", "rolling_back", "failed_over"}
STATUS_FIELD_TYPES: dict[str, tuple[type, ...]] = {
    "group": (str,),
    "lagging": (bool,),
    "lag_seconds": (int, float, type(None)),
    "reasons": (list,),
    "latest_point": (str,),
    "sequencer": (str,),
    "degraded": (bool,),
    "journal_bytes": (int,),
    "resync_bytes_total": (int,),
}

Hashes = dict[str, str]


def get_checked_status(cluster: Cluster, site: str | None = None, group: str = DEFAULT_GROUP) -> Json:
    """Returns the status of a group that has offered a point, after checking the type of every field."""
    status = cluster.get_group_status(group, site)
    for name, types in STATUS_FIELD_TYPES.items():
        assert type(status[name]) in types, f"field={name} has the wrong type in {status}"
    assert status["state"] in STATES and status["mode"] in {"async", "sync_pending", "sync"}, status
    assert all(isinstance(reason, str) for reason in status["reasons"]), status
    assert status["lagging"] or status["lag_seconds"] is not None, f"an unknown lag is not flagged: {status}"
    assert status["reasons"] or not status["lagging"], f"the lag flag has no reason: {status}"
    return status


def list_checked_points(cluster: Cluster, group: str = DEFAULT_GROUP) -> Json:
    """Returns the result of `point list`, after checking that one gap separates each two ascending ranges."""
    points = cluster.list_points(group)
    ranges = points["ranges"]
    for entry in ranges:
        first, last = parse_point(entry["first"]), parse_point(entry["last"])
        assert first[0] == last[0] and first <= last and entry["first_time"] <= entry["last_time"], points
        assert TIME_PATTERN.fullmatch(entry["first_time"]) and TIME_PATTERN.fullmatch(entry["last_time"]), points
    expected_gaps = [(earlier["last"], later["first"]) for earlier, later in zip(ranges, ranges[1:])]
    assert [(gap["after"], gap["before"]) for gap in points["gaps"]] == expected_gaps, points
    assert all(gap["reason"] and parse_point(gap["after"]) < parse_point(gap["before"]) for gap in points["gaps"])
    return points


def expect_failure(exit_status: int, run: Callable[..., object], *arguments: object, **options: object) -> str:
    """Returns the message of the one JSON error that `run` must print."""
    try:
        result = run(*arguments, **options)
    except CommandError as error:
        assert error.exit_status == exit_status, error
        assert list(json.loads(error.output)) == ["error"] and error.code and error.message, error
        return error.message
    raise AssertionError(f"arguments={arguments} options={options} succeeded with result={result}")


def expect_confirmation_request(cluster: Cluster, *arguments: object, **options: object) -> None:
    """Without a terminal, the command must exit with 1 and ask for --yes."""
    message = expect_failure(1, cluster.run_admin_command, *arguments, **options)
    assert "add --yes to confirm" in message, message


def expect_not_offered(cluster: Cluster, at: str, *nearest_points: str) -> None:
    """Every command that takes WHEN must exit with 3 and name `nearest_points`."""
    for command in [("image", "open"), ("rollback",), ("failover",)]:
        arguments = (*command, DEFAULT_GROUP)
        message = expect_failure(EXIT_STATUS_NOT_OFFERED, cluster.run_admin_command, *arguments, at=at, yes=True)
        assert set(nearest_points) <= set(re.findall(r"\d+\.\d+", message)), message


class VolumeModel:
    """The expected content of `volumes`, which start as zeros. Assign `volumes` when their URIs change."""

    def __init__(self, volumes: list[Json]) -> None:
        self.volumes = volumes
        self.contents = {volume["name"]: bytes(volume["size_bytes"]) for volume in volumes}

    def write_extents(self, name: str, extents: list[tuple[int, int]]) -> None:
        """Writes incompressible data to each (offset, length) in turn, and flushes."""
        content = bytearray(self.contents[name])
        (nbd_uri,) = [volume["nbd_uri"] for volume in self.volumes if volume["name"] == name]
        with connect_nbd(nbd_uri) as handle:
            for offset, length in extents:
                end_offset = offset + length
                content[offset:end_offset] = payload = random.randbytes(length)
                handle.pwrite(payload, offset)
            handle.flush()
        self.contents = self.contents | {name: bytes(content)}

    def write_blocks(self, block_count: int = 4, host: str = "") -> None:
        """Writes random blocks of every volume, or of the volumes of `host`."""
        for name in [name for name in self.contents if name.startswith(host)]:
            offsets = random.choices(range(0, len(self.contents[name]), BLOCK_BYTES), k=block_count)
            self.write_extents(name, [(offset, BLOCK_BYTES) for offset in offsets])

    def get_hashes(self, host: str = "") -> Hashes:
        contents = {name: content for name, content in self.contents.items() if name.startswith(host)}
        return {name: hashlib.sha256(content).hexdigest() for name, content in contents.items()}

    def check_replication(self, cluster: Cluster, group: str = DEFAULT_GROUP) -> str:
        """Checks that a new bookmark equals the model, and returns its point."""
        point: str = cluster.create_bookmark(group=group)["point"]
        assert cluster.hash_point(point, group) == self.get_hashes(), f"point={point} differs from the model"
        return point
