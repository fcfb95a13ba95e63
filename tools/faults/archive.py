"""An archive in a directory, its faults, and the check of what it restores by itself."""

import contextlib
import os
import random
from pathlib import Path

from harness import CommandError, get_binary_path, parse_point
from harness.archive import Archive
from harness.releases import CURRENT_RELEASE

from .group_client import GroupClient
from .history import History
from .local_faults import ARCHIVE_TARGET_NAME, FaultContext, FaultType
from .mixed_releases import MixedReleaseCluster
from .report import Violation

MOUNT_NAME = "archive"
STORAGE_NAME = "archive-storage"
DAMAGE_PROBABILITY = 0.3


def create_archive_directory(cluster_directory: Path) -> str:
    """Returns its URL."""
    (cluster_directory / STORAGE_NAME).mkdir()
    (cluster_directory / MOUNT_NAME).symlink_to(STORAGE_NAME)
    return f"file://{cluster_directory / MOUNT_NAME}"


def unmount_archive(context: FaultContext, names: list[str]) -> None:
    path = context.cluster.directory / MOUNT_NAME
    path.unlink()
    context.hold_fault()
    path.symlink_to(STORAGE_NAME)


def rotate_archive_key(context: FaultContext, names: list[str]) -> None:
    with contextlib.suppress(CommandError):  # Another fault may have stopped an appliance.
        context.cluster.run_admin_command("archive", "rotate-key", f"file://{context.cluster.directory / MOUNT_NAME}")


def lock_group(context: FaultContext, names: list[str]) -> None:
    """Briefly, because the checks delete their held bookmarks."""
    with contextlib.suppress(CommandError):
        context.cluster.run_admin_command("group", "lock", "group0", "--for", "2s", yes=True)


ARCHIVE_FAULT_TYPES = [
    FaultType(inject_fault, lambda context: [ARCHIVE_TARGET_NAME], weight)
    for inject_fault, weight in [(unmount_archive, 2), (lock_group, 1), (rotate_archive_key, 1)]
]


def damage_archive_sometimes(client: GroupClient) -> bool:
    """Truncates a log and runs a scrub, after which every later point must restore. Returns whether it did."""
    paths = sorted((client.cluster.directory / STORAGE_NAME).rglob("*-log-*-0"))
    if not paths or random.random() >= DAMAGE_PROBABILITY:
        return False
    path = random.choice(paths)
    os.truncate(path, 0)
    try:
        client.cluster.run_admin_command("archive", "scrub", client.group)
    except CommandError as error:
        if "damage_count" not in error.output:
            raise
        client.report.add_count("damaged_archive_objects")
        return True
    raise Violation(f"`archive scrub` accepted the truncated path={path}")


def choose_archived_point(client: GroupClient, after: str) -> str | None:
    """Returns a random point after `after` that the journal has trimmed."""
    journal_first = parse_point(client.list_points().get("journal_first") or "0.0")
    if journal_first <= parse_point(after) or not (client.cluster.directory / STORAGE_NAME).exists():
        return None
    points = client.retry_operation("point list", lambda: client.cluster.sample_points(20, after, client.group))
    points = [point for point in points if parse_point(point) < journal_first]
    client.report.add_count("restored_archived_points", min(len(points), 1))
    return random.choice(points) if points else None


def check_archived_point(client: GroupClient, history: History, point: str) -> None:
    """`point` has every acknowledged write. Does nothing for a group without an archive."""
    status = client.run_command("group", "status", client.group, site="recovery").get("archive")
    if not status:
        return
    cluster = client.cluster
    release = cluster.get_oldest_release() if isinstance(cluster, MixedReleaseCluster) else CURRENT_RELEASE
    archive = Archive(cluster, status["url"], get_binary_path(release))
    archive.wait_for_point(point)
    try:
        with archive.export_point(point) as export:
            history.check_image("archived", {"volumes": export["volumes"]}, all_acknowledged=True)
    except CommandError as error:
        raise Violation(f"the archive of a healthy group does not restore point={point}: {error}")
