"""Checks that this build serves everything that an earlier build stored."""

import concurrent.futures
import itertools
import time
from pathlib import Path
from typing import Callable

from harness import Cluster, Json, check_image, hash_volumes, parse_point, run_command, wait_until
from harness.releases import finalize_upgrade

from .history import WORKLOAD_OPTIONS
from .report import Report, Violation, log_event

GROUP = "group0"
CLUSTER_OPTIONS = {"hosts": 3, "appliances": 3, "volume_size": "8MiB", "journal_size": "16MiB"}
SAMPLED_POINT_COUNT = 10
LISTED_WRITE_COUNT = 100_000
FIRST_VERSION_WITH_SALVAGE = (0, 4, 0)  # It is also the first to keep the points of a later exclusion.
FIRST_VERSION_WITH_ROLLING_UPGRADE = (0, 6, 0)
PARALLEL_CLUSTER_COUNT = 3
MIXED_SITE_SECONDS = 12  # Several intervals of the earlier build's key sweeper.


class UpgradedCluster(Cluster):
    """Follows the upgrade step for nodes without a systemd unit: each gets a `runtime_directory` before its start.

    Local clusters from before 0.4.0 omit that key, so concurrent ones would share its default.
    """

    def start_cluster(self, **options: object) -> Json:
        self._set_runtime_directories(self.get_nodes())
        return super().start_cluster(**options)

    def start_nodes(self, *names: str) -> None:
        self._set_runtime_directories([self.get_node(name) for name in names])
        super().start_nodes(*names)

    def _set_runtime_directories(self, nodes: list[Json]) -> None:
        for node in nodes:
            if node["role"] not in ["appliance", "splitter"]:
                continue
            config_path = Path(node["config"])
            if "runtime_directory" not in (config := config_path.read_text()):
                config_path.write_text(f'runtime_directory = "{self.directory}/run/{node["name"]}"\n{config}')


def require_equal(description: str, actual: object, expected: object) -> None:
    if actual != expected:
        raise Violation(f"{description}: actual={actual} expected={expected}")


def write_volumes(cluster: Cluster, image: Json | None = None) -> None:
    """Writes to `image` (default: production)."""
    volumes = image["volumes"] if image else None
    cluster.run_load(volumes, count=2000, rate=4000, seed=len(cluster.loads), **WORKLOAD_OPTIONS)


def wait_for_health(cluster: Cluster, mode: str) -> None:
    for site in ["source", "recovery"]:
        cluster.wait_for_group_status(site=site, state="replicating", mode=mode, lagging=False, degraded=False)


def store_history(cluster: Cluster, mode: str, has_salvage: bool) -> None:
    """Leaves pins below the trim point, written images of each kind, reverts, a second generation and a crash gap."""
    write_volumes(cluster)
    pinned_point = cluster.create_bookmark("held", hold="24h")["point"]
    write_volumes(cluster, cluster.run_admin_command("image", "open", GROUP, at="held"))

    def has_trimming_passed_pin() -> bool:
        write_volumes(cluster)
        return parse_point(cluster.get_group_status(site="recovery")["oldest_point"]) > parse_point(pinned_point)

    wait_until(has_trimming_passed_pin, f"the trimming of point={pinned_point}")
    cluster.run_admin_command("group", "update", GROUP, journal_size="10GB")
    cluster.run_admin_command("rollback", GROUP, at="held", yes=True)
    write_volumes(cluster)
    cluster.create_bookmark("served")
    write_volumes(cluster)
    write_volumes(cluster, cluster.fail_over(at="served"))
    failback = cluster.run_admin_command("failback", GROUP, yes=True)
    if has_salvage:
        (salvage,) = failback["salvages"]
        cluster.run_admin_command("salvage", "open", GROUP, salvage)
        write_volumes(cluster, cluster.run_admin_command("salvage", "open", GROUP, salvage))
    write_volumes(cluster)
    cluster.kill_nodes("host1")
    cluster.start_nodes("host1")
    wait_for_health(cluster, mode)
    write_volumes(cluster)
    cluster.create_bookmark("unheld")
    write_volumes(cluster, cluster.run_admin_command("image", "open", GROUP, at="unheld"))


def describe_stored_data(cluster: Cluster, points: list[str]) -> Json:
    images = cluster.run_admin_command("image", "list", GROUP)["images"]
    bookmarks = cluster.run_admin_command("bookmark", "list", GROUP)["bookmarks"]
    return {
        **{f"point={point}": cluster.hash_point(point) for point in points},
        **{f"write={write['point']}": write for write in cluster.list_writes(points[0], LISTED_WRITE_COUNT)["writes"]},
        **{f"image={image['image']}": (image["point"], hash_volumes(image)) for image in images},
        **{
            f"bookmark={entry['name']}": (
                entry["point"],
                cluster.hash_point(entry["name"], exclude_host=entry.get("excluded_hosts")),
            )
            for entry in bookmarks
        },
    }


def upgrade_after_stop(old: Cluster, new: Cluster, mode: str) -> dict[str, str]:
    """Like the other functions in UPGRADES, returns the hashes that production must have afterwards."""
    hashes = old.hash_production()
    old.stop_cluster()
    new.start_cluster()
    return hashes


def upgrade_after_crash(old: Cluster, new: Cluster, mode: str) -> dict[str, str]:
    old.set_link(down=mode == "async", up=mode == "sync")
    write_volumes(old)
    hashes = old.hash_production()
    old.kill_nodes(*old.get_node_names())
    new.start_nodes(*new.get_node_names(role="link"))
    new.set_link(up=True)
    new.start_cluster()
    return hashes


def upgrade_while_failed_over(old: Cluster, new: Cluster, mode: str) -> dict[str, str]:
    failover = old.fail_over()
    write_volumes(old, failover)
    hashes = hash_volumes(failover)
    old.stop_cluster()
    new.start_cluster()
    new.run_admin_command("failback", GROUP, yes=True)
    return hashes


def upgrade_after_failover_with_silent_host(old: Cluster, new: Cluster, mode: str) -> dict[str, str]:
    """The earlier build records the points that only an exclusion of the silent host serves."""
    old.create_bookmark("complete")
    hashes = old.hash_production()
    old.kill_nodes("host2")
    running = {"volumes": old.get_volumes(host="host0") + old.get_volumes(host="host1")}
    write_volumes(old, running)
    newer_hashes = hash_volumes(running)
    wait_until(lambda: old.hash_point("latest", exclude_host="host2") == newer_hashes, "a point without host2")
    old.fail_over()
    old.stop_cluster()
    new.start_cluster()
    require_equal("the later exclusion", hash_volumes(new.fail_over(exclude_host="host2")), newer_hashes)
    new.run_admin_command("failback", GROUP, yes=True)
    return hashes | newer_hashes


def upgrade_during_failover(old: Cluster, new: Cluster, mode: str) -> dict[str, str]:
    """The earlier build commits a failover, and cannot fence the streams of the suspended appliances."""
    point = old.create_bookmark("target")["point"]
    hashes = old.hash_production()
    write_volumes(old)
    abandoned_hashes = old.hash_point(old.create_bookmark("abandoned")["point"])
    coordinator = old.get_group_status(site="recovery")["recovery_coordinator"]
    old.suspend_nodes(*set(old.get_node_names(role="appliance", site="recovery")) - {coordinator})
    with concurrent.futures.ThreadPoolExecutor() as executor:
        executor.submit(old.fail_over, at=point)
        try:
            wait_until(lambda: "failover is in progress" in str(old.get_group_status(site="recovery")), "the intent")
        finally:
            old.kill_nodes(*old.get_node_names())
    new.start_cluster()
    served: list[Json] = wait_until(
        lambda: new.get_group_status(site="recovery").get("volumes"), "the end of the failover"
    )
    require_equal("the served volumes", hash_volumes({"volumes": served}), hashes)
    bookmarks = new.run_admin_command("bookmark", "list", GROUP)["bookmarks"]
    undo_name = [entry["name"] for entry in bookmarks if entry["name"].startswith("before-failover-")][-1]
    require_equal(undo_name, new.hash_point(undo_name), abandoned_hashes)
    new.run_admin_command("failback", GROUP, yes=True)
    return hashes


def read_version(binary_path: Path) -> tuple[int, ...]:
    return tuple(map(int, run_command(binary_path, "--version").split()[-1].split(".")))


def get_release_version(old: Cluster) -> tuple[int, ...]:
    return read_version(Path(f"/proc/{old.get_node('host0')['pid']}/exe"))


def upgrade_one_node_at_a_time(old: Cluster, new: Cluster, mode: str) -> dict[str, str]:
    """The steps of docs/upgrading.md. Before 0.6.0, hosts keep writing while their peers refuse them."""
    is_rolling = get_release_version(old) >= FIRST_VERSION_WITH_ROLLING_UPGRADE
    if not is_rolling:
        old.run_admin_command("group", "set-mode", GROUP, "async")
    load = new.start_load(new.get_volumes(), rate=500, **WORKLOAD_OPTIONS)
    for name in old.get_node_names(role="appliance") + old.get_node_names(role="splitter"):
        if name == "host0" and not is_rolling:
            wait_until(lambda: "host0: runs another version" in str(new.get_group_status()["reasons"]), "the reason")
        old.stop_nodes(name)
        new.start_nodes(name)
        load.wait_for_writes(100)
        if name == "recovery0":
            time.sleep(MIXED_SITE_SECONDS)
    wait_for_health(new, mode if is_rolling else "async")
    finalize_upgrade(new)
    status = new.run_admin_command("upgrade", "status")
    require_equal("upgrade status", (status["state"], status["warnings"]), ("finalized", []))
    new.run_admin_command("group", "set-mode", GROUP, mode)
    load.stop_load()
    with new.open_image("unheld") as initial_image:
        check_image(new.get_status(), [load], initial=initial_image, all_acknowledged=True)
    return new.hash_production()


Upgrade = Callable[[Cluster, Cluster, str], dict[str, str]]
UPGRADES = [
    upgrade_after_stop,
    upgrade_after_crash,
    upgrade_while_failed_over,
    upgrade_after_failover_with_silent_host,
    upgrade_during_failover,
    upgrade_one_node_at_a_time,
]


def check_upgrade(old: Cluster, new: Cluster, mode: str, upgrade: Upgrade, has_salvage: bool) -> None:
    """`old` and `new` are the same deployment, run by different executables."""
    old.start_cluster(mode=mode, **CLUSTER_OPTIONS)
    store_history(old, mode, has_salvage)
    points = old.sample_points(SAMPLED_POINT_COUNT, after=old.get_group_status(site="recovery")["oldest_point"])
    expected_data = describe_stored_data(old, points)
    expected_hashes = upgrade(old, new, mode)
    wait_for_health(new, mode)
    require_equal("production", new.hash_production(), expected_hashes)
    require_equal("a new point", new.hash_new_point(), expected_hashes)
    write_volumes(new)
    actual_data = describe_stored_data(new, points)
    for name, expected_value in expected_data.items():
        require_equal(name, actual_data.get(name), expected_value)

    new.run_admin_command("group", "update", GROUP, journal_size=CLUSTER_OPTIONS["journal_size"], yes=True)
    wait_until(
        lambda: parse_point(new.get_group_status(site="recovery")["oldest_point"]) > parse_point(points[0]),
        f"the trimming of point={points[0]}",
    )
    require_equal("a new point after trimming", new.hash_new_point(), new.hash_production())
    new.run_admin_command("rollback", GROUP, at="held", yes=True)
    require_equal("production after a rollback", new.hash_production(), expected_data["bookmark=held"][1])
    wait_for_health(new, mode)
    new.run_admin_command("verify", GROUP)


def check_upgrades(old_binary_path: Path, directory: Path, report: Report) -> None:
    version = read_version(old_binary_path)
    has_salvage = version >= FIRST_VERSION_WITH_SALVAGE
    upgrades = [upgrade for upgrade in UPGRADES if has_salvage or upgrade != upgrade_after_failover_with_silent_host]

    def run_case(cluster_directory: Path, upgrade: Upgrade, mode: str) -> None:
        cluster_directory.mkdir()
        log_event(f"upgrade_started kind={upgrade.__name__} mode={mode} directory={cluster_directory}")
        with report.record_failure(f"{upgrade.__name__} mode={mode}"):
            with Cluster(cluster_directory, old_binary_path) as old, UpgradedCluster(cluster_directory) as new:
                check_upgrade(old, new, mode, upgrade, has_salvage)
            report.add_count("upgrades")

    executor = concurrent.futures.ThreadPoolExecutor(PARALLEL_CLUSTER_COUNT)
    try:
        cases = enumerate(itertools.product(upgrades, ["async", "sync"]))
        for future in [executor.submit(run_case, directory / str(index), *case) for index, case in cases]:
            future.result()
    finally:
        executor.shutdown(cancel_futures=True)
