"""The cost of a host's disk work: flushes, scattered writes to large volumes, and starts after a crash."""

import contextlib
import os
import re
import signal
import statistics
import time
from functools import partial
from pathlib import Path
from typing import Callable, Iterator, Mapping

from harness import Cluster, Json, connect_nbd, run_command, wait_until
from harness.block_devices import detach_loop_device
from harness.nbdkit import NbdkitServer

from .environment import WRITE_BYTES, Environment, report_progress, wait_for_replication
from .fio import build_fio_command, run_fio
from .peers import create_peer_directory, start_process
from .sparse_comparison import compare_newest_image

SMALL_VOLUME_BYTES = 256 << 20
LARGE_VOLUME_BYTES = 500 << 30
DEVICE_BYTES = 32 << 30
SPARSE_FILE_BYTES = 1 << 40
PREFILLED_BYTES = 2 << 30
TRIAL_SECONDS = 15
CRASH_LOAD_RATE = 5000
ROUND_COUNT = 9
SETTLING_SECONDS = 22  # Until a fill is replicated and its marks are retired.

Targets = dict[str, list[Json]]


@contextlib.contextmanager
def start_empty_cluster(environment: Environment, host_count: int, size_bytes: int) -> Iterator[Cluster]:
    layout = {"hosts": host_count, "volumes_per_host": 1, "volume_size": size_bytes}
    with environment.create_directory() as directory, Cluster(directory, environment.binary_path) as cluster:
        cluster.start_cluster(**environment.get_cluster_options(layout))
        yield cluster


@contextlib.contextmanager
def start_servers(environment: Environment, host_count: int, size_bytes: int) -> Iterator[Targets]:
    """Yields empty volumes on nbdkit and on Tidemark, and afterwards compares the latter with a new image."""
    with start_empty_cluster(environment, host_count, size_bytes) as cluster:
        retire_marks(cluster)
        with create_peer_directory(environment) as (directory, exit_stack):
            servers = [
                exit_stack.enter_context(NbdkitServer(directory, f"host{index}", 1, size_bytes))
                for index in range(host_count)
            ]
            yield {"nbdkit": [server.volumes[0] for server in servers], "tidemark": cluster.get_volumes()}
        report_progress("restore", compare_newest_image(cluster))


def retire_marks(cluster: Cluster) -> None:
    """The initial copy marks the whole volume, which would spare the first writes their own marks."""
    hosts = cluster.get_node_names(role="splitter")
    cluster.stop_nodes(*hosts)
    cluster.start_nodes(*hosts)
    wait_for_replication(cluster)


def run_alternately(environment: Environment, loads: Mapping[str, Callable[..., Json]]) -> Json:
    """Returns each load's medians over short trials, because a shared disk's speed varies by the second."""
    runtime = f"{round(1000 * get_trial_seconds(environment) / ROUND_COUNT)}ms"
    rounds = [{name: load(runtime=runtime) for name, load in loads.items()} for _ in range(ROUND_COUNT)]
    fields = ["writes_per_second", "write_p50_us", "write_p99_us"]
    return {
        name: {field: statistics.median(entry[name][field] for entry in rounds) for field in fields} for name in loads
    }


def get_trial_seconds(environment: Environment) -> int:
    return round(environment.duration_seconds or TRIAL_SECONDS)


def fill_prefix(volumes: list[Json], size_bytes: int) -> None:
    run_fio(volumes, size_bytes, rw="write", time_based=0, iodepth=32, end_fsync=1)


def run_flushes(environment: Environment) -> Json:
    """A flush after each sequential write, from 1 and from 8 hosts, and the same on nbdkit."""
    with start_servers(environment, 8, SMALL_VOLUME_BYTES) as targets:
        for volumes in targets.values():
            fill_prefix(volumes, SMALL_VOLUME_BYTES)
        time.sleep(SETTLING_SECONDS)
        loads = {
            f"{name}_hosts_{count}": partial(run_fio, volumes[:count], SMALL_VOLUME_BYTES, rw="write", fsync=1)
            for count in [1, 8]
            for name, volumes in targets.items()
        }
        return run_alternately(environment, loads)


@contextlib.contextmanager
def keep_disk_busy(environment: Environment) -> Iterator[None]:
    options = ["--name=busy", "--thread", "--ioengine=libaio", "--direct=1", "--rw=randwrite", "--bs=64k"]
    options += ["--iodepth=16", "--size=1G", "--time_based", "--runtime=1h", "--output=/dev/null"]
    with environment.create_directory() as directory, start_process("fio", f"--directory={directory}", *options):
        yield


def run_volume_sizes(environment: Environment) -> Json:
    """250 uniform writes/s on 256 MiB and on 500 GiB, with an idle and a busy disk, and the same on nbdkit."""
    with start_servers(environment, 2, SMALL_VOLUME_BYTES) as small_targets, start_servers(
        environment, 2, LARGE_VOLUME_BYTES
    ) as large_targets:
        loads = {
            f"{name}_{size_bytes >> 20}_mib": partial(
                run_fio, volumes[:1], size_bytes, random_distribution="random", rate_iops=environment.rate or 250
            )
            for size_bytes, targets in [(SMALL_VOLUME_BYTES, small_targets), (LARGE_VOLUME_BYTES, large_targets)]
            for name, volumes in targets.items()
        }
        idle_result = run_alternately(environment, loads)
        with keep_disk_busy(environment):
            return {"idle_disk": idle_result, "busy_disk": run_alternately(environment, loads)}


def run_scattered_writes(environment: Environment) -> Json:
    """One host writes 2 GiB uniformly over 500 GiB at queue depth 32, and the same on nbdkit."""
    options = {"random_distribution": "random", "iodepth": 32, "time_based": 0, "io_size": 2 << 30, "end_fsync": 1}
    with start_servers(environment, 2, LARGE_VOLUME_BYTES) as targets:
        return {name: run_fio(volumes[:1], LARGE_VOLUME_BYTES, **options) for name, volumes in targets.items()}


def measure_restart(environment: Environment, cluster: Cluster, fault: str) -> Json:
    """Ends host0 under a uniform load."""
    (volume,) = cluster.get_volumes(host="host0")
    options = {"random_distribution": "random", "iodepth": 32, "rate_iops": environment.rate or CRASH_LOAD_RATE}
    options |= {"runtime": "1h", "thread": 1, "output": os.devnull}
    pid = cluster.get_node("host0")["pid"]
    with start_process(*build_fio_command([volume], volume["size_bytes"], **options)) as load:
        time.sleep(get_trial_seconds(environment))
        assert load.poll() is None, "fio has ended early"
        load.kill()  # It would not end when it loses its connection.
        os.kill(pid, signal.SIGTERM if fault == "restart" else signal.SIGKILL)
    wait_until(lambda: not cluster.get_node("host0")["running"], "the end of host0")
    if fault == "power_loss":
        os.unlink(volume["path"] + ".tidemark.writes")  # The splitter then distrusts its page cache.
    begin_seconds = time.monotonic()
    cluster.start_nodes("host0")
    # An appliance covers for a stopped host, so only a point with a new write counts.
    with connect_nbd(volume["nbd_uri"]) as handle:
        handle.pwrite(os.urandom(WRITE_BYTES), 0)
    wait_for_replication(cluster)
    seconds = round(time.monotonic() - begin_seconds, 2)
    counters = Path(f"/proc/{cluster.get_node('host0')['pid']}/io").read_text()
    result = {
        "seconds_to_new_point": seconds,
        "read_bytes": int(re.findall(r"rchar: (\d+)", counters)[0]),
    }
    report_progress(fault, result)
    return result


def measure_restarts(environment: Environment, cluster: Cluster) -> Json:
    fill_prefix(cluster.get_volumes(host="host0"), PREFILLED_BYTES)
    wait_for_replication(cluster)
    time.sleep(SETTLING_SECONDS)
    results = {fault: measure_restart(environment, cluster, fault) for fault in ["restart", "kill", "power_loss"]}
    return results | {"restore": compare_newest_image(cluster)}


def run_device_crashes(environment: Environment) -> Json:
    """A restart, a kill and a power loss after uniform writes to a loop device of 32 GiB. Needs root."""
    with start_empty_cluster(environment, 2, DEVICE_BYTES) as cluster:
        path = cluster.get_volumes(host="host0")[0]["path"]
        config_path = Path(cluster.get_node("host0")["config"])
        cluster.stop_nodes("host0")
        device = run_command("losetup", "--find", "--show", "--direct-io=on", path).strip()
        try:
            text = re.sub(r"(?m)^state_path = .*$", "", config_path.read_text())
            config_path.write_text(
                re.sub(r"(?m)^path = .*$", f'path = "{device}"\nstate_path = "{path}.tidemark"', text)
            )
            cluster.start_nodes("host0")
            return measure_restarts(environment, cluster)
        finally:
            cluster.stop_cluster()
            detach_loop_device(device, Path(path))


def run_file_crashes(environment: Environment) -> Json:
    """The same on a sparse file of 1 TiB."""
    with start_empty_cluster(environment, 2, SPARSE_FILE_BYTES) as cluster:
        return measure_restarts(environment, cluster)
