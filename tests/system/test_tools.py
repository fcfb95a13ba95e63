"""tidemark-load and tidemark-check against nbdkit: correct images pass, and each kind of wrong image fails."""

import contextlib
import datetime
import shutil
import signal
import struct
import time
from collections import Counter, namedtuple
from pathlib import Path

import pytest

from harness import CheckError, CommandError, Load, check_image, get_binary_path, run_command, run_load, wait_until
from harness.nbdkit import NbdkitServer

VOLUME_BYTES = 4 << 20
SECTOR_BYTES = 512

Record = namedtuple("Record", "issue_ns acknowledge_ns offset volume_index length dependency_id")


@pytest.fixture
def servers(scratch_directory):
    with contextlib.ExitStack() as exit_stack:
        yield [exit_stack.enter_context(NbdkitServer(scratch_directory, f"host{i}", 2, VOLUME_BYTES)) for i in range(2)]


@pytest.fixture
def volumes(servers):
    return [volume for server in servers for volume in server.volumes]


def copy_image(directory, volumes, **fields):
    directory.mkdir()
    return {"volumes": [{"name": v["name"], "path": shutil.copy(v["path"], directory)} for v in volumes], **fields}


def read_records(load, kind=0):
    """Returns the records of one RecordKind, by default the data writes, without FUA, by write identifier."""
    history = load.history_path.read_bytes()
    (records_offset,) = struct.unpack_from("<Q", history, 32)
    return {
        write_id: Record(
            issue, acknowledge, address % 2**48 * SECTOR_BYTES, address >> 48, count % 2**23 * SECTOR_BYTES, log
        )
        for write_id, (issue, acknowledge, address, count, log) in enumerate(
            struct.iter_unpack("<qqQII", history[records_offset:])
        )
        if issue and count >> 23 == kind << 1
    }


def replace_times(load, record, issue_ns, acknowledge_ns):
    times = struct.pack("<qq", record.issue_ns, record.acknowledge_ns)
    history = load.history_path.read_bytes()
    load.history_path.write_bytes(history.replace(times, struct.pack("<qq", issue_ns, acknowledge_ns)))


def read_range(volume, offset, length):
    return Path(volume["path"]).read_bytes()[offset : offset + length]


def write_range(volume, offset, data):
    with open(volume["path"], "r+b") as file:
        file.seek(offset)
        file.write(data)


def get_violation_kinds(image, loads, **options):
    with pytest.raises(CheckError) as failure:
        check_image(image, loads, **options)
    return failure.value.kinds


@pytest.mark.parametrize(
    "options",
    [
        {"rate": 5000},
        {"rate": 5000, "threads": 2, "fua_logs": True, "read_fraction": 0.3, "compressible_percent": 0},
        {"queue_depth": 16, "write_size": ["512:5", "8KiB:5", "1MiB:0.1"], "compressible_percent": 100},
        {"queue_depth": 16, "write_size": ["512", "8KiB"], "flush_fraction": 0.1, "zero_fraction": 0.3},
        {"queue_depth": 16, "read_fraction": 0.3, "fresh_reads": True},
        {"queue_depth": 16, "read_fraction": 0.3, "unchanged_percent": 90},
    ],
)
def test_complete_image_passes(scratch_directory, volumes, options):
    load = run_load(scratch_directory, volumes, count=3000, **options)
    result = check_image({"volumes": volumes}, [load], all_acknowledged=True)
    assert result["checked_writes"] == load.wait_for_summary()["acknowledged_writes"] > 1500
    assert result["checked_dependencies"] > 0
    assert result["checked_bytes"] == len(volumes) * VOLUME_BYTES


def test_load_is_skewed_and_dependencies_cross_hosts(scratch_directory, volumes):
    records = read_records(run_load(scratch_directory, volumes, count=10000, rate=20000))
    volume_counts = sorted(Counter(record.volume_index for record in records.values()).values())
    assert volume_counts[-1] > 2 * volume_counts[0]
    assert Counter(record.offset for record in records.values()).most_common(1)[0][1] > 500
    pairs = [(records[record.dependency_id], record) for record in records.values() if record.dependency_id]
    assert 800 < len(pairs) < 1200
    assert all(log.acknowledge_ns <= data.issue_ns for log, data in pairs)
    assert sum(volumes[log.volume_index]["host"] != volumes[data.volume_index]["host"] for log, data in pairs) > 700


def test_phases_set_the_operation_count(scratch_directory, volumes):
    load = run_load(scratch_directory, volumes, phase=["0.5:2000", "0.2:0", "0.25:8000"])
    assert 2700 < load.get_acknowledged_count() < 3300


def test_latency_includes_a_server_stall(scratch_directory, servers):
    with Load(scratch_directory, servers[0].volumes, rate=2000) as load:
        load.wait_for_writes(1)
        servers[0].process.send_signal(signal.SIGSTOP)
        time.sleep(1)
        servers[0].process.send_signal(signal.SIGCONT)
        load.wait_for_writes(2500)
        assert load.stop_load()["write_latency"]["p99_us"] > 500_000


def test_load_that_pauses_counts_unanswered_requests(scratch_directory, servers):
    options = {"queue_depth": 8, "log_fraction": 0, "receive_pause": 0.01, "drain_timeout": 1}
    with Load(scratch_directory, servers[0].volumes[:1], **options) as load:
        load.wait_for_writes(100)
        servers[0].process.send_signal(signal.SIGSTOP)
        wait_until(lambda: has_stopped_progress(load), "the end of the replies")
        assert load.stop_load()["unanswered_requests"] == 8


def has_stopped_progress(load):
    initial_count = load.get_acknowledged_count()
    time.sleep(1)
    return load.get_acknowledged_count() == initial_count


def test_load_reconnects_and_records_indeterminate_writes(scratch_directory, servers):
    server = servers[0]
    with Load(scratch_directory, server.volumes, queue_depth=8) as load:
        load.wait_for_writes(100)
        server.kill_server()
        server.start_server()
        load.wait_for_writes(5000)
        summary = load.stop_load()
    assert summary["disconnections"] >= 2
    unanswered_count = sum(record.acknowledge_ns == 0 for record in read_records(load).values())
    assert summary["indeterminate_writes"] == unanswered_count > 0
    check_image({"volumes": server.volumes}, [load], all_acknowledged=True)


def test_load_detects_stale_reads(scratch_directory, volumes):
    options = {"rate": 2000, "read_fraction": 0.5, "working_set": "8KiB", "fresh_reads": True}
    with Load(scratch_directory, volumes[:1], **options) as load:
        load.wait_for_writes(10)
        old_data = read_range(volumes[0], 0, SECTOR_BYTES)
        for _ in range(100):
            load.wait_for_writes(10)
            write_range(volumes[0], 0, old_data)
        with pytest.raises(RuntimeError, match='"stale_reads":[1-9]'):
            load.stop_load()


def test_earlier_cut_passes_until_later_writes_are_required(scratch_directory, volumes):
    first_load = run_load(scratch_directory, volumes, count=500)
    cut_ns = time.monotonic_ns()
    label = datetime.datetime.utcnow()
    image = copy_image(scratch_directory / "cut", volumes, time=f"{label.isoformat()}Z")
    loads = [first_load, run_load(scratch_directory, volumes, count=500)]
    result = check_image(image, loads, acknowledged_before_ns=cut_ns, time_tolerance=0.1)
    assert result["cut_after_monotonic_ns"] < cut_ns < result["cut_before_monotonic_ns"]
    assert get_violation_kinds(image, loads, all_acknowledged=True) == {"lost_write"}
    assert get_violation_kinds(image, loads, acknowledged_before_ns=time.monotonic_ns()) == {"lost_write"}
    image["time"] = f"{(label + datetime.timedelta(hours=1)).isoformat()}Z"
    assert get_violation_kinds(image, loads, time_tolerance=0.1) == {"point_time"}


def test_volumes_from_different_instants_fail(scratch_directory, volumes):
    loads = [run_load(scratch_directory, volumes, count=500)]
    stale_volumes = copy_image(scratch_directory / "stale", volumes[:2])["volumes"]
    loads.append(run_load(scratch_directory, volumes, count=1000, rate=5000, log_fraction=0.5))
    assert get_violation_kinds({"volumes": stale_volumes + volumes[2:]}, loads) == {"order", "dependency"}
    assert get_violation_kinds({"volumes": stale_volumes}, loads) == {"missing_volume"}
    check_image({"volumes": stale_volumes}, loads, partial=True)


def test_damaged_sectors_fail(scratch_directory, volumes):
    volume = volumes[0]
    loads = [run_load(scratch_directory, [volume], fill=True, write_size="64KiB", queue_depth=1)]
    first_sector = read_range(volume, 0, SECTOR_BYTES)
    damaged_sectors = [
        (first_sector[:-1] + b"\1", "content"),
        (read_range(volume, SECTOR_BYTES, SECTOR_BYTES), "content"),
        (bytes(SECTOR_BYTES), "torn_write"),
    ]
    for sector, kind in damaged_sectors:
        write_range(volume, 0, sector)
        assert kind in get_violation_kinds({"volumes": [volume]}, loads)
    write_range(volume, 0, bytes(64 << 10))
    assert get_violation_kinds({"volumes": [volume]}, loads) == {"order"}


def test_interleaved_concurrent_writes_fail(scratch_directory, volumes):
    volume = volumes[0]
    options = {"count": 1, "working_set": "8KiB", "log_fraction": 0}
    loads = [run_load(scratch_directory, [volume], **options)]
    first_half = read_range(volume, 0, 4096)
    loads.append(run_load(scratch_directory, [volume], **options))
    # Delaying the first acknowledgement makes the two writes concurrent, so either may win.
    (record,) = read_records(loads[0]).values()
    replace_times(loads[0], record, record.issue_ns, time.monotonic_ns())
    check_image({"volumes": [volume]}, loads, all_acknowledged=True)
    write_range(volume, 0, first_half)
    assert get_violation_kinds({"volumes": [volume]}, loads) == {"interleaved_writes"}


def write_first_block(scratch_directory, volume, **options):
    """Writes the first 8 KiB, by default once."""
    options = {"count": 1, "queue_depth": 1, "log_fraction": 0} | options
    return run_load(scratch_directory, [volume], working_set="8KiB", **options)


def drop_acknowledgement(load, record):
    replace_times(load, record, record.issue_ns, 0)


@pytest.mark.parametrize("zero_fraction", [0, 1])
def test_unanswered_write_must_not_follow_a_later_connection(scratch_directory, volumes, zero_fraction):
    image = {"volumes": volumes[:1]}
    loads = [write_first_block(scratch_directory, volumes[0], zero_fraction=zero_fraction)]
    (record,) = read_records(loads[0], kind=zero_fraction).values()
    drop_acknowledgement(loads[0], record)
    unanswered_data = read_range(volumes[0], 0, 8192)
    loads.append(write_first_block(scratch_directory, volumes[0]))
    check_image(image, loads, all_acknowledged=True)
    write_range(volumes[0], 0, unanswered_data)
    assert get_violation_kinds(image, loads, all_acknowledged=True) == {"lost_write"}


def test_unanswered_write_may_follow_a_connection_that_was_already_open(scratch_directory, volumes):
    with Load(scratch_directory, volumes[:1], working_set="8KiB", queue_depth=1, log_fraction=0) as open_load:
        open_load.wait_for_writes(1)
        open_load.process.send_signal(signal.SIGSTOP)
        closed_load = write_first_block(scratch_directory, volumes[0], count=100)
        unanswered_data = read_range(volumes[0], 0, 8192)
        open_load.process.send_signal(signal.SIGCONT)
        open_load.wait_for_writes(10)
        open_load.stop_load()
    write_range(volumes[0], 0, unanswered_data)
    image, loads = {"volumes": volumes[:1]}, [open_load, closed_load]
    assert get_violation_kinds(image, loads, all_acknowledged=True) == {"lost_write"}
    drop_acknowledgement(closed_load, max(read_records(closed_load).values()))
    check_image(image, loads, all_acknowledged=True)


def test_strided_working_set_is_checked_whole_or_in_samples(scratch_directory, volumes):
    image, stride_bytes = {"volumes": volumes[:1]}, (2 << 20) + 4096
    layout = {"working_set": "2MiB", "stride": stride_bytes}
    options = {"write_size": ["512", "8KiB", "1MiB:0.02"], "read_fraction": 0.2, "fresh_reads": True}
    loads = [run_load(scratch_directory, volumes[:1], count=2000, queue_depth=4, **layout, **options)]
    assert not any(read_range(volumes[0], 1 << 20, stride_bytes - (1 << 20)))
    assert check_image(image, loads, all_acknowledged=True, **layout)["checked_bytes"] == 2 << 20
    sample = {"working_set": "1MiB", "stride": 2 * stride_bytes, "all_acknowledged": True}
    results = [check_image(image, loads, first_offset=offset, **sample) for offset in [0, stride_bytes]]
    assert sum(result["checked_writes"] for result in results) == loads[0].get_acknowledged_count()
    write_range(volumes[0], stride_bytes, bytes(1 << 20))
    check_image(image, loads, **sample)
    assert "lost_write" in get_violation_kinds(image, loads, first_offset=stride_bytes, **sample)


def test_lost_zeros_fail(scratch_directory, volumes):
    image = {"volumes": volumes[:1]}
    loads = [write_first_block(scratch_directory, volumes[0])]
    data = read_range(volumes[0], 0, 8192)
    loads.append(write_first_block(scratch_directory, volumes[0], zero_fraction=1))
    check_image(image, loads, all_acknowledged=True)
    write_range(volumes[0], 0, data)
    check_image(image, loads)
    assert get_violation_kinds(image, loads, all_acknowledged=True) == {"lost_write"}


def test_zeros_explain_only_earlier_writes_in_later_cuts(scratch_directory, volumes):
    image = {"volumes": volumes[:3]}
    loads = [write_first_block(scratch_directory, volume) for volume in volumes[:3]]
    loads.append(write_first_block(scratch_directory, volumes[0], zero_fraction=1))
    loads.append(write_first_block(scratch_directory, volumes[0]))
    write_range(volumes[0], 0, bytes(8192))
    check_image(image, loads)
    assert get_violation_kinds(image, loads, all_acknowledged=True) == {"lost_write"}
    # Without the third write, the cut precedes the zeros, so the first write is missing too.
    write_range(volumes[2], 0, bytes(8192))
    assert get_violation_kinds(image, loads) == {"order"}


def test_zeros_replace_initial_content_only_if_recorded(scratch_directory, volumes):
    image = {"volumes": volumes[:1]}
    write_range(volumes[0], 0, b"x" * 16384)
    initial = copy_image(scratch_directory / "initial", volumes[:1])
    loads = [write_first_block(scratch_directory, volumes[0], zero_fraction=1)]
    check_image(image, loads, initial=initial, all_acknowledged=True)
    write_range(volumes[0], 8192, bytes(SECTOR_BYTES))
    assert get_violation_kinds(image, loads, initial=initial) == {"content"}


def test_volatile_cache_may_lose_only_unflushed_writes(scratch_directory, volumes):
    image = {"volumes": volumes[:1]}
    unflushed_load = write_first_block(scratch_directory, volumes[0], volatile_cache=True)
    write_range(volumes[0], 0, bytes(4096))
    assert check_image(image, [unflushed_load], all_acknowledged=True)["lost_unflushed_writes"] == 1
    for options in [{"flush_fraction": 0.5}, {"log_fraction": 0.5, "fua_logs": True}]:
        load = write_first_block(scratch_directory, volumes[0], volatile_cache=True, count=50, **options)
        check_image(image, [load], all_acknowledged=True)
        write_range(volumes[0], 0, bytes(8192))
        assert get_violation_kinds(image, [load], all_acknowledged=True) == {"lost_write"}


def test_volatile_cache_loses_writes_only_in_a_later_power_loss_of_their_volume(scratch_directory, volumes):
    image = {"volumes": volumes[:1]}

    def describe_power_loss(volume):
        return {"volume": volume["name"], "first_ns": time.monotonic_ns(), "last_ns": time.monotonic_ns()}

    losses = [describe_power_loss(volumes[0])]
    loads = [write_first_block(scratch_directory, volumes[0], volatile_cache=True)]
    write_range(volumes[0], 0, bytes(4096))
    losses.append(describe_power_loss(volumes[1]))
    options = {"all_acknowledged": True, "power_losses": {"power_losses": losses}}
    assert get_violation_kinds(image, loads, **options) == {"lost_write", "torn_write"}
    losses.append(describe_power_loss(volumes[0]))
    assert check_image(image, loads, **options)["lost_unflushed_writes"] == 1


def test_volatile_cache_explains_no_loss_in_an_earlier_cut(scratch_directory, volumes):
    volume = volumes[0]
    options = {"fill": True, "queue_depth": 1, "working_set": "40KiB", "volatile_cache": True}
    loads = [run_load(scratch_directory, [volume], **options)]
    write_range(volume, 0, bytes(8192))
    check_image({"volumes": [volume]}, loads, all_acknowledged=True)
    # The absence of a later write in another volume alone leaves the cut after the disconnection.
    loads.append(write_first_block(scratch_directory, volumes[1]))
    write_range(volumes[1], 0, bytes(8192))
    check_image({"volumes": volumes[:2]}, loads)
    # Moving that write to the time of the third one puts the cut before the disconnection.
    (record,) = read_records(loads[1]).values()
    third_record = sorted(read_records(loads[0]).values())[2]
    replace_times(loads[1], record, third_record.issue_ns, third_record.acknowledge_ns)
    write_range(volume, 3 * 8192, bytes(2 * 8192))
    assert get_violation_kinds({"volumes": volumes[:2]}, loads) == {"order"}


def test_initial_content_must_be_declared(scratch_directory, volumes):
    write_range(volumes[0], 0, b"initial content." * (VOLUME_BYTES // 16))
    initial = copy_image(scratch_directory / "initial", volumes)
    loads = [run_load(scratch_directory, volumes, count=200)]
    check_image({"volumes": volumes}, loads, initial=initial, all_acknowledged=True)
    assert get_violation_kinds({"volumes": volumes}, loads) == {"content"}


def test_difference_must_equal_the_listed_write(scratch_directory, volumes):
    loads = [run_load(scratch_directory, volumes, count=200)]
    previous = copy_image(scratch_directory / "previous", volumes, point="1.9")
    loads.append(run_load(scratch_directory, volumes, count=1, log_fraction=0))
    (record,) = read_records(loads[-1]).values()
    write = {"point": "1.10", "volume": volumes[record.volume_index]["name"], "offset": record.offset, "length": 8192}
    image = {"volumes": volumes, "point": "1.10"}
    assert check_image(image, loads, previous=previous, writes={"writes": [write]})["listed_writes"] == 1
    other_volume = volumes[record.volume_index - 1]["name"]
    for writes in [
        [],
        [write | {"length": 4096}],
        [write | {"point": "1.11"}],
        [write, write | {"volume": other_volume}],
    ]:
        assert get_violation_kinds(image, loads, previous=previous, writes={"writes": writes}) == {"difference"}


def test_invalid_arguments_are_usage_errors():
    for arguments in [["--write-size", "1000"], ["--phase", "5"], ["--rate", "5", "--queue-depth", "1"]]:
        with pytest.raises(CommandError) as failure:
            run_command(get_binary_path("tidemark-load"), "--volumes", "unused.json", *arguments)
        assert failure.value.exit_status == 2
