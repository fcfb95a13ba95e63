"""The groups of a large site: one with a quarter of the hosts, and about two small ones for each host."""

import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any, Callable

from ..deployment import Layout

Json = dict[str, Any]
LARGE_GROUP = "large"
LARGE_GROUP_HOST_SHARE = 1 / 4
# Of each of its hosts' volumes.
LARGE_GROUP_VOLUME_SHARE = 2 / 5
GROUPS_PER_HOST = 2
CONCURRENT_COMMAND_COUNT = 16
STATUS_INTERVAL_SECONDS = 1
STATUS_TIMEOUT_SECONDS = 400


def assign_volumes(layout: Layout) -> dict[str, list[Json]]:
    """Returns each group's volumes. A small group spans two hosts, so the layout needs an even number of them."""
    volumes_by_host = [layout.list_volumes(host) for host in layout.list_nodes(role="splitter")]
    volumes_by_group: dict[str, list[Json]] = {LARGE_GROUP: []}
    large_volume_count = round(layout.volumes_per_host * LARGE_GROUP_VOLUME_SHARE)
    for volumes in volumes_by_host[: round(len(volumes_by_host) * LARGE_GROUP_HOST_SHARE)]:
        volumes_by_group[LARGE_GROUP] += volumes[:large_volume_count]
        del volumes[:large_volume_count]
    step = 2 * GROUPS_PER_HOST
    for first, second in zip(volumes_by_host[::2], volumes_by_host[1::2], strict=True):
        for index in range(step):
            volumes_by_group[f"small{len(volumes_by_group)}"] = first[index::step] + second[index::step]
    return volumes_by_group


def run_commands(layout: Layout, commands: list[list[str]]) -> list[Json]:
    with ThreadPoolExecutor(CONCURRENT_COMMAND_COUNT) as executor:
        return list(executor.map(lambda arguments: layout.run_checked_command(*arguments), commands))


def wait_for_replicating_groups(layout: Layout, is_ready: Callable[[Json], bool]) -> None:
    deadline = time.monotonic() + STATUS_TIMEOUT_SECONDS
    while pending := [
        group
        for group in layout.run_checked_command("group", "list")["groups"]
        if group.get("state") != "replicating" or not is_ready(group)
    ]:
        if time.monotonic() > deadline:
            raise TimeoutError(f"group_count={len(pending)} groups are not ready, such as {pending[0]}")
        time.sleep(STATUS_INTERVAL_SECONDS)


def raise_cluster_version(layout: Layout) -> None:
    """A planned deployment starts with the previous release's formats. Also waits until its appliances have started."""
    deadline = time.monotonic() + STATUS_TIMEOUT_SECONDS
    while "error" in (result := layout.run_admin_command("upgrade", "finalize", "--yes")):
        if time.monotonic() > deadline:
            raise TimeoutError(f"`upgrade finalize` fails after timeout_seconds={STATUS_TIMEOUT_SECONDS}: {result}")
        time.sleep(STATUS_INTERVAL_SECONDS)


def create_groups(layout: Layout, large_journal_size: str, small_journal_size: str, options: list[str]) -> Json:
    raise_cluster_version(layout)
    start_time = time.monotonic()
    commands = []
    for name, volumes in assign_volumes(layout).items():
        journal_size = large_journal_size if name == LARGE_GROUP else small_journal_size
        volume_names = [f"{volume['host']}:{volume['name']}" for volume in volumes]
        commands.append(["group", "create", name, *volume_names, "--journal-size", journal_size, *options])
    run_commands(layout, commands)
    wait_for_replicating_groups(layout, lambda group: not group["degraded"])
    return {"group_count": len(commands), "seconds": round(time.monotonic() - start_time, 1)}
