"""How long `bookmark create --pre --post` keeps an application frozen."""

import contextlib
import statistics

from harness import Cluster, CommandError, Json, wait_until
from harness.postgres import Database, open_database

from .environment import Environment, list_groups, report_progress

LAYOUT: Json = {"hosts": 2, "volumes_per_host": 1, "volume_size": 256 << 20}
BOOKMARKS_PER_CONDITION = 20
LINK_CONDITIONS: dict[str, Json] = {"normal": {"up": True}, "backlog": {"bandwidth": "100kB/s"}, "cut": {"down": True}}


def list_bookmark_names(condition: str) -> list[str]:
    return [f"{condition}{index}" for index in range(BOOKMARKS_PER_CONDITION)]


def measure_freeze_ms(cluster: Cluster, database: Database, name: str) -> float:
    """Returns the time from the end of the pre command to the start of the post command, as they measure it."""
    time_path = cluster.directory / f"{name}.times"
    print_time = f"date +%s%N >>'{time_path}'"
    freeze, thaw = ([f"fsfreeze {option} '{path}'" for path in database.mount_points] for option in ["-f", "-u"])
    hooks = {"pre": " && ".join([*freeze, print_time]), "post": "; ".join([print_time, *thaw])}
    try:
        cluster.run_admin_command("bookmark", "create", *list_groups(cluster), name, timeout="300ms", **hooks)
    except CommandError as error:
        if "is pending" not in error.output:
            raise
    freeze_ns, thaw_ns = map(int, time_path.read_text().split())
    return (thaw_ns - freeze_ns) / 1e6


def wait_for_pending_bookmarks(cluster: Cluster, group: str) -> None:
    def list_bookmarks() -> Json:
        return cluster.run_admin_command("bookmark", "list", group)

    wait_until(
        lambda: all(entry["state"] == "failed" for entry in list_bookmarks()["pending_bookmarks"]), "the backlog"
    )
    listing = list_bookmarks()
    expected_names = {name for condition in LINK_CONDITIONS for name in list_bookmark_names(condition)}
    if missing_names := expected_names - {entry["name"] for entry in listing["bookmarks"]}:
        raise AssertionError(f"group={group} lacks bookmarks={missing_names}; failed={listing['pending_bookmarks']}")


def verify_bookmark(cluster: Cluster, name: str, transaction_counts: range) -> None:
    with contextlib.ExitStack() as stack:
        images = [stack.enter_context(cluster.open_image(name, group)) for group in list_groups(cluster)]
        with open_database(cluster.directory, [volume for image in images for volume in image["volumes"]]) as database:
            if (count := database.count_transactions()) not in transaction_counts:
                raise AssertionError(f"bookmark={name} has transaction_count={count}, outside {transaction_counts}")
            database.check_consistency()


def measure_link_conditions(environment: Environment, group_count: int) -> Json:
    result, transaction_counts = {}, {}
    with environment.start_cluster(LAYOUT, groups=group_count) as cluster:
        with open_database(cluster.directory, cluster.get_volumes(), is_new=True) as database, database.run_pgbench():
            for condition, link_options in LINK_CONDITIONS.items():
                cluster.set_link(**link_options)
                durations_ms = []
                for name in list_bookmark_names(condition):
                    earlier_count = database.count_transactions()
                    durations_ms.append(measure_freeze_ms(cluster, database, name))
                transaction_counts[name] = range(earlier_count, database.count_transactions() + 1)
                result[condition] = {
                    "median_ms": round(statistics.median(durations_ms), 1),
                    "maximum_ms": round(max(durations_ms), 1),
                    "final_lag_seconds": cluster.get_group_status(site="source")["lag_seconds"],
                }
                report_progress(f"group_count={group_count} link={condition}", result[condition])
        cluster.set_link(up=True, bandwidth="2GB/s")
        for group in list_groups(cluster):
            wait_for_pending_bookmarks(cluster, group)
        for name, counts in transaction_counts.items():
            verify_bookmark(cluster, name, counts)
    return result


def run_application_bookmarks(environment: Environment) -> Json:
    """The freeze of PostgreSQL's file systems beyond the hooks, with a normal, slow and cut link. Needs root."""
    return {f"{count}_groups": measure_link_conditions(environment, count) for count in [1, 2]}
