"""Moves the nodes of a cluster between this build and tidemark-next-release."""

from pathlib import Path

from .cluster import Cluster
from .commands import Json, get_binary_path
from .waiting import wait_until

CURRENT_RELEASE = "tidemark"
NEXT_RELEASE = "tidemark-next-release"


def start_release(cluster: Cluster, release: str, name: str) -> None:
    Cluster(cluster.directory, get_binary_path(release)).start_nodes(name)


def list_daemons(cluster: Cluster) -> list[str]:
    """In the order that docs/upgrading.md recommends."""
    return cluster.get_node_names(role="appliance") + cluster.get_node_names(role="splitter")


def install_release(cluster: Cluster, release: str, *names: str) -> None:
    """Restarts one node at a time with `release`, unless it runs that, and waits for a healthy group after each."""
    for name in names:
        if Path(f"/proc/{cluster.get_node(name)['pid']}/exe").resolve() == get_binary_path(release).resolve():
            continue
        cluster.stop_nodes(name)
        start_release(cluster, release, name)
        cluster.create_bookmark()
        cluster.wait_for_group_status(state="replicating", lagging=False, degraded=False)


def finalize_upgrade(cluster: Cluster, **options: object) -> Json:
    """Repeats the command until every upgraded node has reported its release."""
    return wait_until(lambda: cluster.run_admin_command("upgrade", "finalize", yes=True, **options), "the finalization")
