"""The scenarios that time images, failover and restarts on a deployment with history."""

import contextlib
import json
import subprocess
import time
from typing import Callable, Iterator, TypeVar

from harness import Cluster, Json, check_image, get_binary_path, parse_time, run_command

from .environment import FULL_SITE_LAYOUT, SMALL_SITE_LAYOUT, Environment, verify_restore
from .throughput import fill_journal, measure_rate, search_highest_rate

READ_IMAGE_COUNT = 4
SEQUENCER_ADDRESS = "127.0.0.1:7400"
Result = TypeVar("Result")


def measure_seconds(function: Callable[[], Result]) -> tuple[float, Result]:
    start_seconds = time.monotonic()
    result = function()
    return round(time.monotonic() - start_seconds, 3), result


def hold_oldest_point(cluster: Cluster) -> Json:
    """Opens an image at the oldest point. The load must have ended, so that trimming does not overtake it."""
    return cluster.run_admin_command("image", "open", "group0", at=cluster.list_points()["ranges"][0]["first"])


def measure_restart(cluster: Cluster) -> float:
    """Returns the time from starting every killed recovery appliance until they have committed a bookmark."""
    cluster.kill_nodes(*cluster.get_node_names(role="appliance", site="recovery"))
    return measure_seconds(lambda: (cluster.start_cluster(), cluster.create_bookmark()))[0]


def measure_sequencer_gap(cluster: Cluster) -> float:
    sequencer = cluster.get_group_status()["sequencer"]
    load = cluster.start_load(rate=10_000)
    load.wait_for_writes(10_000)
    cluster.kill_nodes(sequencer)
    load.wait_for_writes(20_000)
    load.stop_load()
    cluster.create_bookmark()
    *_, before, after = cluster.list_points()["ranges"]
    return round(parse_time(after["first_time"]) - parse_time(before["last_time"]), 3)


def run_recovery_times(environment: Environment) -> Json:
    """The full site with a full journal: a sequencer's gap, a restart, opening images, and failover of 600 volumes."""
    with environment.start_cluster(FULL_SITE_LAYOUT) as cluster:
        fill_journal(environment, cluster)
        result: Json = {"journal_bytes": cluster.get_group_status()["journal_bytes"]}
        result["restart_seconds"] = measure_restart(cluster)
        result["sequencer_gap_seconds"] = measure_sequencer_gap(cluster)
        result["open_oldest_seconds"], oldest = measure_seconds(lambda: hold_oldest_point(cluster))
        result["open_latest_seconds"], _ = measure_seconds(
            lambda: cluster.run_admin_command("image", "open", "group0", at="latest")
        )
        cluster.kill_site("source")
        result["failover_latest_seconds"], served = measure_seconds(cluster.fail_over)
        check_image(served, cluster.loads, all_acknowledged=True)
        cluster.kill_nodes(cluster.get_group_status(site="recovery")["recovery_coordinator"])
        result["failover_oldest_without_coordinator_seconds"], served = measure_seconds(
            lambda: cluster.fail_over(at=oldest["point"])
        )
        return result | {"checked_bytes": check_image(served, cluster.loads)["checked_bytes"]}


@contextlib.contextmanager
def read_image_continuously(image: Json) -> Iterator[None]:
    """Reads the image's first volume sequentially, again and again."""
    uri = image["volumes"][0]["nbd_uri"]
    options = ["--rw=read", "--bs=256k", "--iodepth=2", "--time_based", "--runtime=1d", "--thread"]
    command = ["fio", "--name=reader", "--ioengine=nbd", f"--uri={uri}", *options]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
        try:
            yield
        finally:
            process.kill()


def run_image_readers(environment: Environment) -> Json:
    """The headline while 4 test images, which trimming has passed, are read sequentially."""
    with environment.start_cluster(SMALL_SITE_LAYOUT) as cluster, contextlib.ExitStack() as exit_stack:
        for _ in range(READ_IMAGE_COUNT):
            cluster.run_load(count=10_000, rate=50_000)
            image = exit_stack.enter_context(cluster.open_image(cluster.create_bookmark()["point"]))
            exit_stack.enter_context(read_image_continuously(image))
        fill_journal(environment, cluster)
        result = search_highest_rate(environment, lambda rate: measure_rate(environment, cluster, rate))
        result["restore"] = verify_restore(cluster)
    return result


def run_sequencer(environment: Environment) -> Json:
    """The grant requests per second that one sequencer answers for 40 hosts. A request numbers any count of writes."""
    with environment.create_directory() as directory:
        result: Json = json.loads(
            run_command(get_binary_path("tidemark-sequencer-bench"), directory, SEQUENCER_ADDRESS)
        )
    return result
