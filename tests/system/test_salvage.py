"""A failback overwrites only what a salvage image or a point can give back."""

import concurrent.futures
import os
import shutil
from pathlib import Path

import nbd
import pytest

from harness import CommandError, check_image, connect_nbd, hash_volumes, is_offered, run_command, wait_until
from harness.block_devices import find_missing_kernel_support
from harness.contract import expect_confirmation_request

MIB = 1 << 20
VOLUME_BYTES = 16 * MIB


def fail_back(cluster, **options):
    return cluster.run_admin_command("failback", "group0", yes=True, **options)


def list_salvages(cluster):
    return cluster.run_admin_command("salvage", "list", "group0")["salvages"]


def open_salvage(cluster, salvage):
    return cluster.run_admin_command("salvage", "open", "group0", salvage)


def write_random_data(volume, length, offset=0):
    with connect_nbd(volume["nbd_uri"]) as handle:
        for start in range(0, length, MIB):
            handle.pwrite(os.urandom(min(MIB, length - start)), offset + start)
        handle.flush()


def fail_over_without_last_writes(cluster, length=MIB):
    """Returns the failover's result and the hashes of production, whose last `length` bytes are unreplicated."""
    cluster.write_and_bookmark()
    cluster.set_link(down=True)
    write_random_data(cluster.get_volumes()[0], length)
    production_hashes = cluster.hash_production()
    failover = cluster.fail_over()
    cluster.set_link(up=True)
    return failover, production_hashes


def wait_for_trimming(cluster):
    point = cluster.create_bookmark()["point"]
    wait_until(lambda: not is_offered(cluster.list_points(), point), f"the trimming of point={point}")


def check_failback(cluster, failover, production_hashes):
    """Returns the identifier of the salvage image."""
    served_hashes = hash_volumes(failover)
    (salvage,) = fail_back(cluster)["salvages"]
    assert cluster.hash_production() == served_hashes
    assert hash_volumes(open_salvage(cluster, salvage)) == production_hashes
    return salvage


def start_partial_failback(cluster, failover, executor):
    """Returns the future of a failback that has overwritten a part of the first volume, with the link cut."""
    path = Path(cluster.get_volumes()[0]["path"])
    old_content = path.read_bytes()
    write_random_data(failover["volumes"][0], VOLUME_BYTES)
    cluster.set_link(bandwidth="1MB/s")
    future = executor.submit(fail_back, cluster)
    wait_until(lambda: path.read_bytes() != old_content, "the first overwritten block")
    cluster.set_link(down=True)
    return future


@pytest.fixture
def small_cluster(start_cluster):
    return start_cluster(hosts=1, volumes_per_host=1)


def test_salvage_has_every_acknowledged_write_after_a_site_loss_under_load(cluster):
    load = cluster.start_load(rate=2000, drain_timeout=1)
    load.wait_for_writes(1000)
    cluster.set_link(down=True)
    load.wait_for_writes(50)
    cluster.kill_site("source")
    load.stop_load()
    served_hashes = hash_volumes(cluster.fail_over())
    cluster.set_link(up=True)
    cluster.start_cluster()
    (salvage,) = fail_back(cluster)["salvages"]
    assert cluster.hash_production() == served_hashes
    check_image(open_salvage(cluster, salvage), cluster.loads, all_acknowledged=True)


def test_salvage_has_the_blocks_of_a_partial_resync(small_cluster):
    cluster = small_cluster
    cluster.write_and_bookmark()
    cluster.run_admin_command("group", "pause", "group0")
    write_random_data(cluster.get_volumes()[0], VOLUME_BYTES)
    production_hashes = cluster.hash_production()
    cluster.set_link(bandwidth="2MB/s")
    cluster.run_admin_command("group", "resume", "group0")
    wait_until(lambda: cluster.get_group_status(site="recovery")["resync_bytes_total"] > MIB, "a partial resync")
    cluster.kill_site("source")
    failover = cluster.fail_over()
    cluster.set_link(bandwidth="1GB/s")
    cluster.start_cluster()
    check_failback(cluster, failover, production_hashes)


@pytest.mark.parametrize("cause", ["silent_host", "earlier_point"])
def test_salvage_has_replicated_writes_that_were_trimmed_while_failed_over(start_cluster, cause):
    cluster = start_cluster(retention="3s")
    cluster.run_load(count=200)
    point = cluster.create_bookmark("target", hold="1h")["point"]
    if cause == "silent_host":
        host1_hashes = hash_volumes({"volumes": cluster.get_volumes(host="host1")})
        cluster.kill_nodes("host1")
    write_random_data(cluster.get_volumes(host="host0")[0], 2 * MIB)
    if cause == "silent_host":
        production_hashes = hash_volumes({"volumes": cluster.get_volumes(host="host0")}) | host1_hashes
        failover = cluster.fail_over()
        cluster.start_nodes("host1")
    else:
        production_hashes = cluster.hash_production()
        failover = cluster.fail_over(at=point)
    cluster.run_admin_command("bookmark", "delete", "group0", "target", yes=True)
    write_random_data(failover["volumes"][0], 8 * MIB, offset=MIB)
    wait_for_trimming(cluster)
    salvage = check_failback(cluster, failover, production_hashes)
    assert [entry["saved_bytes"] for entry in list_salvages(cluster)] == [2 * MIB]

    cluster.run_admin_command(
        "image", "close", cluster.run_admin_command("image", "list", "group0")["images"][0]["image"]
    )
    write_random_data(cluster.get_volumes()[0], VOLUME_BYTES)
    wait_for_trimming(cluster)
    assert hash_volumes(open_salvage(cluster, salvage)) == production_hashes


def test_salvage_is_unchanged_by_its_test_images_and_stays_until_it_is_deleted(small_cluster):
    cluster = small_cluster
    failover, production_hashes = fail_over_without_last_writes(cluster)
    expect_confirmation_request(cluster, "failback", "group0")
    (salvage,) = fail_back(cluster)["salvages"]
    image = open_salvage(cluster, salvage)
    assert image["salvage"] == salvage
    with connect_nbd(image["volumes"][0]["nbd_uri"]) as handle:
        block = handle.pread(4096, 0)
        handle.pwrite(b"x" * 512, 512)
        assert handle.pread(4096, 0) == block[:512] + b"x" * 512 + block[1024:]
    with pytest.raises(nbd.Error), connect_nbd(image["volumes"][0]["nbd_uri"].replace(image["image"], salvage)):
        pass
    with pytest.raises(CommandError, match="salvage delete"):
        cluster.run_admin_command("image", "close", salvage)
    with pytest.raises(CommandError, match="close it first"):
        cluster.run_admin_command("salvage", "delete", "group0", salvage, yes=True)
    cluster.run_admin_command("image", "close", image["image"])

    cluster.kill_nodes(image["volumes"][0]["appliance"])
    image = open_salvage(cluster, salvage)
    assert hash_volumes(image) == production_hashes
    cluster.run_admin_command("image", "close", image["image"])
    expect_confirmation_request(cluster, "salvage", "delete", "group0", salvage)
    cluster.run_admin_command("salvage", "delete", "group0", salvage, yes=True)
    assert not list_salvages(cluster)


def test_salvage_has_the_volumes_and_sizes_of_production(start_cluster):
    cluster = start_cluster(hosts=1)
    point, _ = cluster.write_and_bookmark()
    cluster.run_admin_command("volume", "grow", "group0", "host0-vol0", "32MiB")
    cluster.run_admin_command("volume", "remove", "group0", "host0-vol1", yes=True)
    volume = cluster.get_volumes()[0]
    write_random_data(volume, MIB, offset=24 * MIB)
    production_hashes = hash_volumes({"volumes": [volume]})
    cluster.fail_over(at=point)
    (salvage,) = fail_back(cluster)["salvages"]
    image = open_salvage(cluster, salvage)
    assert [entry["size_bytes"] for entry in image["volumes"]] == [32 * MIB]
    assert hash_volumes(image) == production_hashes


def test_sparse_copy_of_a_salvage_has_the_saved_blocks(small_cluster, scratch_directory):
    cluster = small_cluster
    point = cluster.create_bookmark()["point"]
    (volume,) = cluster.get_volumes()
    write_random_data(volume, MIB, offset=3 * MIB)
    production_content = Path(volume["path"]).read_bytes()
    cluster.fail_over(at=point)
    (salvage,) = fail_back(cluster)["salvages"]
    nbd_uri = open_salvage(cluster, salvage)["volumes"][0]["nbd_uri"]
    run_command("qemu-img", "convert", "-f", "raw", "-O", "raw", nbd_uri, scratch_directory / "copy")
    assert (scratch_directory / "copy").read_bytes() == production_content


def test_salvage_keeps_its_other_volumes_when_every_copy_of_one_is_lost(start_cluster):
    cluster = start_cluster(volumes_per_host=1, journal_copies=1)
    point = cluster.create_bookmark()["point"]
    cluster.run_load(count=200)
    production_hashes = cluster.hash_production()
    cluster.fail_over(at=point)
    (salvage,) = fail_back(cluster)["salvages"]
    kept_volume, lost_volume = open_salvage(cluster, salvage)["volumes"]
    cluster.kill_nodes(lost_volume["appliance"])
    arguments = ["copy", "declare-lost", "group0", lost_volume["appliance"]]
    wait_until(lambda: cluster.run_admin_command(*arguments, yes=True), "the detection of the lost appliance")
    wait_until(lambda: list_salvages(cluster)[0]["volume_names"] == [kept_volume["name"]], "the withdrawal")
    assert hash_volumes(open_salvage(cluster, salvage)) == {kept_volume["name"]: production_hashes[kept_volume["name"]]}


def test_salvage_waits_for_its_missing_copies_until_they_are_declared_lost(small_cluster):
    cluster = small_cluster
    failover, production_hashes = fail_over_without_last_writes(cluster)
    salvage = check_failback(cluster, failover, production_hashes)
    names = cluster.get_node_names(site="recovery", role="appliance")
    directories = list(cluster.directory.glob(f"data/*/copies/*-image-{salvage}"))
    assert len(directories) == len(names)

    def restart_with_renamed_directories(old_suffix, new_suffix):
        cluster.stop_nodes(*names)
        for directory in directories:
            os.rename(f"{directory}{old_suffix}", f"{directory}{new_suffix}")
        cluster.start_nodes(*names)

    def lose_directories():
        restart_with_renamed_directories("", ".moved")
        wait_until(
            lambda: f"image={salvage}: the copies on" in str(cluster.get_group_status(site="recovery")["reasons"]),
            "the report of the missing copies",
        )
        cluster.wait_for_group_status(site="recovery", degraded=True, failover_ready=True)

    lose_directories()
    cluster.write_and_bookmark()
    restart_with_renamed_directories(".moved", "")
    cluster.wait_for_group_status(site="recovery", degraded=False)
    assert hash_volumes(open_salvage(cluster, salvage)) == production_hashes

    lose_directories()
    for name in names:
        wait_until(lambda: cluster.run_admin_command("copy", "declare-lost", "group0", name, yes=True), "the loss")
    wait_until(lambda: list_salvages(cluster)[0]["revoked"], "the revocation")
    assert [image["revoked"] for image in cluster.run_admin_command("image", "list", "group0")["images"]] == [True] * 2
    cluster.wait_for_group_status(site="recovery", degraded=False)
    assert cluster.hash_new_point() == cluster.hash_production()


def test_planned_failover_leaves_no_salvage(cluster):
    cluster.write_and_bookmark()
    cluster.run_load(cluster.fail_over(planned=True)["volumes"], count=100)
    assert fail_back(cluster)["salvages"] == list_salvages(cluster) == []
    check_image(cluster.get_status(), cluster.loads, all_acknowledged=True)


def test_failback_after_a_planned_failover_reads_once_and_transfers_only_what_has_changed(start_cluster):
    cluster = start_cluster(hosts=1, volumes_per_host=1, volume_size="64MiB")
    write_random_data(cluster.get_volumes()[0], 64 * MIB)
    cluster.create_bookmark()
    cluster.stop_nodes("host0")  # A clean stop unmarks the written regions.
    cluster.start_nodes("host0")
    failover = cluster.fail_over(planned=True)
    write_random_data(failover["volumes"][0], MIB)
    served_hashes = hash_volumes(failover)
    counters_path = Path(f"/proc/{cluster.get_node('host0')['pid']}/io")

    def get_read_bytes():
        return int(dict(line.split(": ") for line in counters_path.read_text().splitlines())["rchar"])

    initial_read_bytes = get_read_bytes()
    result = fail_back(cluster)
    assert 65 * MIB <= get_read_bytes() - initial_read_bytes < 72 * MIB
    assert (result["bytes_transferred"], result["salvages"]) == (MIB, [])
    assert cluster.hash_production() == served_hashes


def test_volume_that_its_client_has_zeroed_is_saved(cluster):
    zeroed, other = cluster.get_volumes(host="host0")[:2]
    write_random_data(zeroed, MIB)
    cluster.create_bookmark()
    cluster.set_link(down=True)
    with connect_nbd(zeroed["nbd_uri"]) as handle:
        handle.zero(handle.get_size(), 0, nbd.CMD_FLAG_FUA)
    write_random_data(other, MIB)
    production_hashes = cluster.hash_production()
    failover = cluster.fail_over()
    cluster.set_link(up=True)
    check_failback(cluster, failover, production_hashes)


@pytest.mark.parametrize("fault", ["lost_state", "blank_disk", "other_disk"])
def test_failback_keeps_every_disk_when_a_host_changes_during_the_copy(small_cluster, fault):
    cluster = small_cluster
    failover, production_hashes = fail_over_without_last_writes(cluster)
    path = Path(cluster.get_volumes()[0]["path"])
    other_content = os.urandom(VOLUME_BYTES) if fault == "other_disk" else bytes(VOLUME_BYTES)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        future = start_partial_failback(cluster, failover, executor)
        served_hashes = hash_volumes(failover)
        cluster.kill_nodes("host0")
        if fault == "lost_state":
            for state_path in path.parent.glob(path.name + ".*"):
                state_path.unlink()
            other_content = path.read_bytes()
        else:
            path.write_bytes(other_content)
        cluster.set_link(up=True, bandwidth="1GB/s")
        cluster.start_nodes("host0")
        first_salvage, *other_salvages = future.result()["salvages"]
    assert cluster.hash_production() == served_hashes
    assert hash_volumes(open_salvage(cluster, first_salvage)) == production_hashes
    assert len(other_salvages) == (fault != "blank_disk")
    for salvage in other_salvages:
        with connect_nbd(open_salvage(cluster, salvage)["volumes"][0]["nbd_uri"]) as handle:
            assert handle.pread(VOLUME_BYTES, 0) == other_content


@pytest.mark.parametrize("has_target", [False, True])
def test_failover_cancels_a_failback_that_is_copying(small_cluster, has_target):
    cluster = small_cluster
    failover, production_hashes = fail_over_without_last_writes(cluster)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        future = start_partial_failback(cluster, failover, executor)
        failover = cluster.fail_over(at=failover["point"] if has_target else None)
        cluster.set_link(up=True, bandwidth="1GB/s")
        with pytest.raises(CommandError, match="failover"):
            future.result()
    assert "restore" not in cluster.get_group_status(site="recovery")
    write_random_data(failover["volumes"][0], MIB, offset=8 * MIB)
    served_hashes = hash_volumes(failover)
    path = Path(cluster.get_volumes()[0]["path"])
    wait_until(lambda: "was interrupted" in cluster.read_log("host0"), "the end of the first copy")
    overwritten_content = path.read_bytes()
    first_salvage, second_salvage = fail_back(cluster)["salvages"]
    with connect_nbd(open_salvage(cluster, second_salvage)["volumes"][0]["nbd_uri"]) as handle:
        assert handle.pread(VOLUME_BYTES, 0) == overwritten_content
    assert cluster.hash_production() == served_hashes
    assert hash_volumes(open_salvage(cluster, first_salvage)) == production_hashes


def test_failback_without_space_for_the_salvage_changes_nothing(mount_small_disk, small_cluster):
    cluster = small_cluster
    cluster.stop_nodes("recovery0")
    cluster.wait_for_group_status(site="recovery", degraded=True)
    cluster.create_bookmark()
    directory = Path(cluster.get_node("recovery0")["data_directory"])
    mount_small_disk(directory)
    cluster.start_nodes("recovery0")
    cluster.wait_for_group_status(site="recovery", degraded=False)
    failover, _ = fail_over_without_last_writes(cluster, VOLUME_BYTES)
    path = Path(cluster.get_volumes()[0]["path"])
    production_content = path.read_bytes()
    (directory / "filler").write_bytes(bytes(shutil.disk_usage(directory).free - 10 * MIB))

    def is_space_low():
        try:
            with cluster.open_image():
                return False
        except CommandError as error:
            return "low on disk space" in error.message

    wait_until(is_space_low, "the report of the full disk")
    with pytest.raises(CommandError, match="no room for a salvage image.*recovery0|cannot be saved.*recovery0"):
        fail_back(cluster)
    assert path.read_bytes() == production_content
    assert not list_salvages(cluster)

    (directory / "filler").unlink()
    served_hashes = hash_volumes(failover)
    assert fail_back(cluster, discard_unreplicated=True)["salvages"] == []
    assert cluster.hash_production() == served_hashes


def test_failback_refuses_a_device_that_is_too_small(small_cluster, scratch_directory):
    if reason := find_missing_kernel_support():
        pytest.skip(reason)
    cluster = small_cluster
    cluster.create_bookmark()
    cluster.kill_nodes("host0")
    failover = cluster.fail_over()
    write_random_data(failover["volumes"][0], VOLUME_BYTES)
    served_hashes = hash_volumes(failover)
    path, backing_path = Path(cluster.get_volumes()[0]["path"]), scratch_directory / "device"
    for old_path in path.parent.glob(path.name + "*"):
        old_path.unlink()
    backing_path.write_bytes(bytes(VOLUME_BYTES // 2))
    device = run_command("losetup", "--find", "--show", backing_path).strip()
    try:
        config_path = cluster.directory / "config" / "host0.toml"
        lines = [line for line in config_path.read_text().splitlines() if not line.startswith("state_path")]
        volume_lines = f'path = "{device}"\nstate_path = "{path}.tidemark"'
        config_path.write_text("\n".join(volume_lines if path.name in line else line for line in lines))
        cluster.start_nodes("host0")
        with pytest.raises(CommandError, match=f"path={device} has size_bytes={VOLUME_BYTES // 2}; enlarge it"):
            fail_back(cluster)
        assert hash_volumes(failover) == served_hashes

        os.truncate(backing_path, VOLUME_BYTES)
        run_command("losetup", "--set-capacity", device)
        fail_back(cluster)
        assert cluster.hash_production() == served_hashes
    finally:
        run_command("losetup", "--detach", device)
