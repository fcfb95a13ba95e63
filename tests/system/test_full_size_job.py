"""tools.machines.job: its steps on loopback addresses, and the arithmetic of its tables."""

import math
import os
import random
import struct
import subprocess
import sys
import time
from datetime import UTC, datetime

import pytest

from harness.commands import REPOSITORY_DIRECTORY, get_binary_path
from tools.machines.deployment import Layout, create_deployment
from tools.machines.job.completion import get_catch_up_limit, list_completion_times
from tools.machines.job.coverage import Gap, count_empty_seconds, find_gaps, split_at_failover
from tools.machines.job.latency import SAMPLING_INTERVAL, get_bucket, get_percentile_ms, read_histograms
from tools.machines.job.records import GROUP, append_record, read_records
from tools.machines.job.results import COMPRESSED_WRITE_BYTES, Phase, RunResults, divide_phases
from tools.machines.job.tables import split_core_time
from tools.machines.site.load import run_tool

SAMPLE_TIMEOUT_SECONDS = 120


class LoopbackJob:
    def __init__(self, directory):
        prefix = f"127.{random.randrange(100, 250)}.{random.randrange(256)}"
        self.machines = [f"{prefix}.{index}" for index in range(1, 8)]
        hosts, source, recovery = self.machines[:2], self.machines[2:4], self.machines[4:]
        self.layout = Layout(f"{directory}/plan", f"{directory}/data", hosts, source, recovery, 1, 3, 4 << 20, "32MiB")
        self.log_directory = directory / "logs"

    def start_step(self, machine, log_directory, *arguments):
        command = [sys.executable, "-m", "tools.machines.job", self.layout.directory, log_directory]
        command += [f"--machine={machine}", *arguments]
        return subprocess.Popen(command, cwd=REPOSITORY_DIRECTORY, stdout=subprocess.PIPE, text=True)

    def run_step(self, *arguments, machines=None, expected_status=0):
        names = machines or self.machines
        processes = [self.start_step(name, self.log_directory / name, *arguments) for name in names]
        outputs = [process.communicate()[0] for process in processes]
        assert [process.returncode for process in processes] == [expected_status] * len(names), outputs

    def wait_for_replicated_writes(self):
        """Returns when the recorder has seen the count of replicated writes grow."""
        start_time = time.time()
        while time.time() < start_time + SAMPLE_TIMEOUT_SECONDS:
            statuses = read_records(self.log_directory / self.layout.recovery_machines[0], "recovery-status")
            if len({s.get("write_count_total") for s in statuses if s["time"] > start_time} - {None}) > 3:
                return
            time.sleep(0.2)
        pytest.fail(f"no writes were replicated within timeout_seconds={SAMPLE_TIMEOUT_SECONDS}")


@pytest.fixture
def job(scratch_directory, monkeypatch):
    monkeypatch.setenv("PATH", f"{get_binary_path('tidemark').parent}:{os.environ['PATH']}")
    job = LoopbackJob(scratch_directory)
    create_deployment(job.layout)
    yield job
    job.run_step("stop")


def test_the_steps_end_with_a_verified_failover_and_its_tables(job, scratch_directory):
    hosts, recovery = job.layout.host_machines, job.layout.recovery_machines
    job.run_step("measure", "disk", "0.01", machines=recovery)
    job.run_step("start")
    job.run_step("create-group", "--", "--journal-size=64MiB", machines=recovery[:1])
    assert job.layout.run_checked_command("upgrade", "status")["state"] == "finalized"
    job.run_step("probe", "50", machines=hosts)
    job.run_step("load", "steady:600:200", machines=hosts)
    job.wait_for_replicated_writes()
    job.run_step("roll-back", "0.5", "after-rollback:600:200", machines=hosts)
    job.run_step("mark", "appliance-loss", machines=recovery[:1])
    job.run_step("stop", machines=recovery[-1:])
    job.run_step("start", machines=recovery[-1:])
    job.run_step("wait", machines=recovery[:1])
    job.run_step("set-mode", "sync", machines=recovery[:1])
    job.run_step("load", "sync-200:600:200", machines=hosts)
    job.wait_for_replicated_writes()
    job.run_step("mark", "end", machines=hosts)
    job.run_step("stop", machines=hosts + job.layout.source_machines)
    job.run_step("fail-over", machines=recovery[:1])
    job.run_step("verify", machines=hosts)

    def summarize_run():
        job.run_step("collect", scratch_directory / "archives")
        (scratch_directory / "results").mkdir(exist_ok=True)
        for path in (scratch_directory / "archives").iterdir():
            subprocess.run([sys.executable, "-m", "tarfile", "-e", path, scratch_directory / "results"], check=True)
        process = job.start_step("any", scratch_directory / "results", "summarize")
        return process.communicate()[0], process.returncode

    tables, exit_status = summarize_run()
    assert exit_status == 0
    for row in ["rollback, main-load | exact | 2 ", "failover, main-load | exact | 4 ", "probe-load | exact | 2 "]:
        assert row in tables
    for name in [
        "Gaps without a fault",
        "Seconds with a point",
        "sync-200: thousand",
        "appliance-loss and its rebuild",
    ]:
        assert f"| {name}" in tables

    status = job.layout.run_checked_command("group", "status", GROUP, "--site", "recovery")
    run_tool(["tidemark-load", "--volumes=-", "--fill", "--working-set=1MiB"], status["volumes"])
    job.run_step("verify", machines=hosts, expected_status=1)
    tables, exit_status = summarize_run()
    assert exit_status == 1 and "failover, main-load | **FAILED**" in tables


def create_range(first_time, last_time):
    times = [datetime.fromtimestamp(value, UTC).isoformat() for value in [first_time, last_time]]
    return {"first": f"1.{first_time}", "last": f"1.{last_time}", "first_time": times[0], "last_time": times[1]}


def test_only_a_whole_second_in_a_gap_lacks_a_point():
    ranges = [create_range(*times) for times in [(10, 12), (11, 13.5), (11.5, 11.5), (16.2, 17.1), (17.9, 20)]]
    gaps = find_gaps(
        ranges, [{"after": "1.13.5", "reason": "sequencer change"}, {"after": "1.17.1", "reason": "thinned"}]
    )
    assert [(gap.start_time, gap.end_time, gap.reason) for gap in gaps] == [
        (-math.inf, 10, "not sampled"),
        (13.5, 16.2, "sequencer change"),
        (17.1, 17.9, "not sampled"),
        (20, math.inf, "not sampled"),
    ]
    assert count_empty_seconds(gaps, 10, 20) == 2
    assert count_empty_seconds(gaps, 15, 23) == 3


def test_the_writes_that_a_failover_abandons_are_no_gap():
    gaps = [Gap(1, 2, "sequencer change"), Gap(5, 9, "failover"), Gap(12, math.inf, "not sampled")]
    assert split_at_failover(gaps) == (gaps[:1], 5)
    assert split_at_failover(gaps[::2]) == (gaps[:1], 12)


def test_a_catch_up_ends_when_the_lag_is_known_and_low():
    marks = [("burst-catch-up", 1.1), ("burst-catch-up", 1), ("cut-catch-up", 5), ("end", 8), ("later", 9)]
    statuses = [{"time": time, "lag_seconds": lag} for time, lag in enumerate([0, 9, None, 1, 0, 9, 9, 9, 0])]
    assert divide_phases([{"name": name, "time": time} for name, time in marks], statuses) == [
        Phase("burst-catch-up", 1, 3),
        Phase("after-burst", 3, 5),
        Phase("cut-catch-up", 5, 8, is_finished=False),
    ]


def test_a_catch_up_has_a_limit_and_a_time_for_each_host(tmp_path):
    layout = Layout("", "", ["h"], ["s"], ["r"], 2, 2, 1 << 20)
    for name in "hs":
        (tmp_path / name).mkdir()
    capacity = {"subject": "tcp-and-disk", "received_bytes_per_second": 300 * COMPRESSED_WRITE_BYTES}
    append_record(tmp_path / "s", "hardware", capacity)
    append_record(tmp_path / "h", "phases", {"time": 0, "name": "cut-catch-up"})
    for second in range(12):
        write_counts = [max(0, 200 - 100 * second), max(0, 800 - 100 * second)]
        hosts = [{"name": f"host{i}", "buffered_bytes": c * COMPRESSED_WRITE_BYTES} for i, c in enumerate(write_counts)]
        append_record(tmp_path / "h", "source-status", {"time": second, "lag_seconds": 11 - second, "hosts": hosts})
        append_record(tmp_path / "h", "latency", {"time": second, "histogram": [[get_bucket(10**6), 100]]})
    run = RunResults(layout, tmp_path)
    ((phase, times),) = list_completion_times(run)
    assert (phase.get_seconds(), get_catch_up_limit(run, phase), times) == (10, 5, {"host0": 2, "host1": 8})


def test_latencies_omit_flushes_and_unacknowledged_writes(tmp_path):
    second_ns, offset_ns, flush_kind = 10**9, 100 * 10**9, 2 << 24
    records = [(second_ns, second_ns + 2 * 10**6, 0, 16)] * 99 + [(second_ns, 2 * second_ns, 0, 16)]
    records += [(second_ns, 0, 0, 16), (second_ns, 9 * second_ns, 0, flush_kind), (0, 0, 0, 0)]
    content = b"".join(struct.pack("<4q", *record) * SAMPLING_INTERVAL for record in records)
    (tmp_path / "history").write_bytes(struct.pack("<24xqq24x", offset_ns, 64) + content)
    ((second, histogram),) = read_histograms([tmp_path / "history"]).items()
    assert (second, histogram.total()) == (101, 100 * SAMPLING_INTERVAL)
    assert [get_percentile_ms(histogram, fraction) for fraction in [0.5, 1]] == pytest.approx([2, 1000], rel=0.025)


def test_the_time_of_a_tunnel_counts_as_sending():
    rates = {"user": 2, "nice": 0, "system": 3, "idle": 2, "iowait": 1, "irq": 0, "softirq": 1, "steal": 1}
    percents = split_core_time(rates | {"user.tunnel": 1, "system.tunnel": 1}, "tunnel")
    assert percents == {"Computing": 10, "System calls": 20, "Sending": 30, "Disk wait": 10, "Withheld": 10, "Idle": 20}
