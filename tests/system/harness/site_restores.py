"""Steps that the tests share which restore the recovery site, or its etcd, from a backup."""

import os
from pathlib import Path
from typing import Mapping

from .cluster import Cluster
from .commands import Json
from .production_storage import MEBIBYTE, protect_volume
from .volumes import connect_nbd, hash_volumes
from .waiting import wait_until

APPLIANCES = ["recovery0", "recovery1"]
MEMBERS = [f"recovery-etcd{index}" for index in range(3)]
RECOVERY_COMMAND = "tidemark site recover --site recovery"


def save_directories(cluster: Cluster, names: list[str]) -> dict[str, Path]:
    cluster.suspend_nodes(*names)
    saved_directories = {name: cluster.save_data_directory(name) for name in names}
    cluster.resume_nodes(*names)
    return saved_directories


def remove_commit_markers(cluster: Cluster) -> None:
    """A restored machine has rebooted. A marker of a view after the backup would require `copy declare-lost`."""
    for path in list(cluster.directory.glob("run/**/witnesses/*")):
        path.unlink()


def restore_directories(cluster: Cluster, saved_directories: Mapping[str, Path | None]) -> None:
    cluster.kill_nodes(*saved_directories)
    if saved_directories.keys() >= set(APPLIANCES):
        remove_commit_markers(cluster)
    for name, directory in saved_directories.items():
        cluster.replace_data_directory(name, directory)
    cluster.start_stopped_nodes()


def recover_site(cluster: Cluster, **options: object) -> Json:
    return cluster.run_admin_command("site", "recover", site="recovery", yes=True, **options)


def wait_for_refusal(cluster: Cluster, name: str) -> None:
    wait_until(lambda: RECOVERY_COMMAND in cluster.read_log(name), f"the refusal by appliance={name}")


def restart_appliances(cluster: Cluster) -> None:
    cluster.stop_nodes(*APPLIANCES)
    cluster.start_nodes(*APPLIANCES)


def add_volume(cluster: Cluster) -> Json:
    """Adds the volume "added", and returns the production volumes."""
    path = cluster.directory / "added"
    path.write_bytes(os.urandom(MEBIBYTE))
    added = {"name": "added", "nbd_uri": protect_volume(cluster, "added", path)}
    return {"volumes": [*cluster.get_volumes(), added]}


def write_last_blocks(image: Json) -> dict[str, str]:
    """Writes the last block of each volume, and returns their hashes."""
    for volume in image["volumes"]:
        with connect_nbd(volume["nbd_uri"]) as handle:
            handle.pwrite(os.urandom(4096), handle.get_size() - 4096)
    return hash_volumes(image)


def list_event_kinds(cluster: Cluster) -> list[str]:
    return [event["kind"] for event in cluster.run_admin_command("event", "list", site="recovery")["events"]]


def wait_for_recovered_specification(cluster: Cluster) -> None:
    wait_until(lambda: "specification_recovered" in list_event_kinds(cluster), "the recovered specification")


def fail_over_when_ready(cluster: Cluster) -> Json:
    cluster.wait_for_group_status(site="recovery", failover_ready=True, degraded=False)
    return cluster.fail_over()


def list_in_sync_appliances(cluster: Cluster) -> list[str]:
    copies = cluster.get_group_status(site="recovery")["copies"]
    return sorted(copy["appliance"] for copy in copies if copy["in_sync_count"])


def wait_for_exports(cluster: Cluster) -> Json:
    cluster.wait_for_group_status(site="recovery", failover_ready=True)
    return wait_until(cluster.fail_over, "the exports")


def restore_stopped_site(cluster: Cluster, saved_directories: Mapping[str, Path | None]) -> None:
    cluster.kill_site("recovery")
    for name, directory in saved_directories.items():
        cluster.replace_data_directory(name, directory)
    remove_commit_markers(cluster)


def write_to_second_copy(cluster: Cluster) -> None:
    """Commits an epoch that only recovery1 has, and leaves both appliances stopped."""
    cluster.kill_nodes("recovery0")
    wait_until(lambda: list_in_sync_appliances(cluster) == ["recovery1"], "the removal of appliance=recovery0")
    write_last_blocks(wait_for_exports(cluster))
    cluster.stop_nodes("recovery1")
    write_in_new_view(cluster, "recovery1")  # Opens an epoch even if recovery1 was the primary.


def salvage_first_copy(cluster: Cluster) -> dict[str, str]:
    """Declares recovery1 lost, writes to recovery0, and returns the hashes."""
    cluster.start_nodes("recovery0")
    wait_until(lambda: cluster.run_admin_command("copy", "declare-lost", "group0", "recovery1", yes=True), "the loss")
    wait_until(lambda: "history_truncated" in list_event_kinds(cluster), "the salvage")
    return wait_until(lambda: write_last_blocks(wait_for_exports(cluster)), "a write")


def write_in_new_view(cluster: Cluster, name: str) -> dict[str, str]:
    cluster.start_nodes(name)
    hashes = write_last_blocks(wait_for_exports(cluster))
    cluster.stop_nodes(name)
    return hashes
