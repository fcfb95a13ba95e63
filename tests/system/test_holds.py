"""Every workflow holds a point of the content that it overwrites or abandons."""

import concurrent.futures
import contextlib
import os
from pathlib import Path

import nbd
import pytest

from harness import CommandError, connect_nbd, hash_volumes, parse_point, wait_until
from harness.contract import VolumeModel, expect_not_offered

BLOCK_BYTES = 4096


def list_bookmarks(cluster):
    return {entry["name"]: entry for entry in cluster.run_admin_command("bookmark", "list", "group0")["bookmarks"]}


def wait_until_history_is_trimmed(cluster):
    """Returns once only pins keep the points that exist now."""
    point = parse_point(cluster.create_bookmark()["point"])
    cluster.run_admin_command("group", "update", "group0", retention="1s", yes=True)
    wait_until(lambda: parse_point(cluster.list_points()["ranges"][-1]["first"]) > point, "trimming")


def write_until_fenced(volume, acknowledged_blocks):
    with contextlib.suppress(nbd.Error), connect_nbd(volume["nbd_uri"]) as handle:
        for offset in range(0, volume["size_bytes"], BLOCK_BYTES):
            block = os.urandom(BLOCK_BYTES)
            handle.pwrite(block, offset)
            acknowledged_blocks.append(block)


def fail_over_under_load(cluster, volumes, **options):
    """Returns the failover's result, and for each volume name the data that was acknowledged from offset 0 on."""
    blocks = {volume["name"]: [] for volume in volumes}
    with concurrent.futures.ThreadPoolExecutor(len(volumes)) as executor:
        for volume in volumes:
            executor.submit(write_until_fenced, volume, blocks[volume["name"]])
        wait_until(lambda: all(blocks.values()), "a write to every volume")
        result = cluster.fail_over(**options)
    return result, {name: b"".join(entries) for name, entries in blocks.items()}


def check_volumes_start_with(volumes, expected_data):
    assert {volume["name"] for volume in volumes} == set(expected_data)
    for volume in volumes:
        with connect_nbd(volume["nbd_uri"]) as handle:
            data = expected_data[volume["name"]]
            assert handle.pread(len(data), 0) == data, volume["name"]


@pytest.mark.parametrize("writing_site", ["source", "recovery"])
def test_failover_to_an_earlier_point_holds_every_acknowledged_write(start_cluster, writing_site):
    cluster = start_cluster(mode="sync")
    point, point_hashes = cluster.write_and_bookmark(20)
    volumes = cluster.fail_over()["volumes"] if writing_site == "recovery" else cluster.get_volumes()
    failover, expected_data = fail_over_under_load(cluster, volumes, at=point, force=writing_site == "recovery")
    assert hash_volumes(failover) == point_hashes

    wait_until_history_is_trimmed(cluster)
    with cluster.open_image(failover["undo_bookmark"]) as image:
        check_volumes_start_with(image["volumes"], expected_data)
    undo_hashes = cluster.hash_point(failover["undo_bookmark"])
    assert hash_volumes(cluster.fail_over(at=failover["undo_bookmark"])) == undo_hashes


def test_final_cut_is_addressable_by_its_point_and_costs_no_generation(start_cluster):
    cluster = start_cluster(mode="sync", volumes_per_host=1, volume_size="4MiB", rtt="4ms")
    model = VolumeModel(cluster.get_volumes())
    point = cluster.create_bookmark()["point"]
    cluster.kill_nodes("host1")  # No point of both hosts has the next writes.
    model.write_blocks(host="host0")

    name = cluster.fail_over(at=point)["undo_bookmark"]
    address = list_bookmarks(cluster)[name]["point"]
    assert parse_point(address) == (1 << 32, 0)
    assert parse_point(cluster.create_bookmark()["point"])[0] >> 32 == 1
    assert cluster.hash_point(address, exclude_host="host1") == model.get_hashes("host0")

    cluster.start_nodes("host1")
    cluster.run_admin_command("failback", "group0", yes=True)
    cluster.run_admin_command("bookmark", "hold", "group0", name, "30d")
    wait_until_history_is_trimmed(cluster)
    assert cluster.run_admin_command("rollback", "group0", at=address, yes=True)["point"] == address
    assert cluster.hash_production() == cluster.hash_new_point(hold="1h") == model.get_hashes()

    with pytest.raises(CommandError, match="in no other point"):
        cluster.run_admin_command("bookmark", "delete", "group0", name)
    cluster.run_admin_command("bookmark", "delete", "group0", name, yes=True)
    expect_not_offered(cluster, address)


@pytest.mark.parametrize("writing_site", ["source", "recovery"])
def test_exclusion_holds_every_acknowledged_write(start_cluster, writing_site):
    cluster = start_cluster(mode="sync")
    volumes = cluster.fail_over()["volumes"] if writing_site == "recovery" else cluster.get_volumes()
    failover, expected_data = fail_over_under_load(
        cluster, volumes, exclude_host="host1", force=writing_site == "recovery"
    )
    wait_until_history_is_trimmed(cluster)
    with cluster.open_image(failover["exclusion_bookmarks"][-1]) as image:
        excluded_volumes = [volume for volume in image["volumes"] if volume["host"] == "host1"]
        check_volumes_start_with(failover["volumes"] + excluded_volumes, expected_data)


def test_last_image_of_an_excluded_host_is_held_until_it_is_protected_again(cluster):
    _, hashes = cluster.write_and_bookmark()
    cluster.kill_nodes("host1")
    name = cluster.fail_over(exclude_host="host1")["exclusion_bookmarks"][0]
    wait_until_history_is_trimmed(cluster)
    assert cluster.hash_point(name) == hashes
    assert list_bookmarks(cluster)[name]["held_indefinitely"]

    cluster.run_admin_command("failback", "group0", yes=True)
    assert list_bookmarks(cluster)[name]["held_indefinitely"]
    cluster.start_nodes("host1")
    wait_until(lambda: "held_indefinitely" not in list_bookmarks(cluster)[name], "the start of the hold's expiry")
    assert cluster.hash_point(name) == hashes


def test_last_image_of_an_excluded_host_is_held_when_its_only_copy_returns(start_cluster):
    cluster = start_cluster(volumes_per_host=1, journal_copies=1)
    _, hashes = cluster.write_and_bookmark()
    with cluster.open_image() as image:
        appliances = {volume["host"]: volume["appliance"] for volume in image["volumes"]}
    cluster.kill_site("source")
    cluster.kill_nodes(*appliances.values())  # The next coordinator has no summary of host1's stream.
    cluster.start_nodes(appliances["host0"])
    wait_until(lambda: cluster.hash_point("latest", exclude_host="host1"), "a point without host1")
    failover = cluster.fail_over(exclude_host="host1")

    cluster.start_nodes(appliances["host1"])
    wait_until_history_is_trimmed(cluster)
    (name,) = [name for name, entry in list_bookmarks(cluster).items() if entry.get("held_indefinitely")]
    assert cluster.hash_point(name) == hashes
    assert "no available copy" in str(failover["warnings"])


def test_many_rollbacks_keep_every_undo_bookmark(start_cluster):
    cluster = start_cluster(hosts=1, volumes_per_host=1, rtt="1ms")
    cluster.create_bookmark("before-rollback-test", hold="1h")
    undo_names = [
        cluster.run_admin_command("rollback", "group0", at="before-rollback-test", yes=True)["undo_bookmark"]
        for _ in range(17)
    ]
    # The pass that would delete a bookmark also releases this one's pin, after which trimming passes it.
    cluster.create_bookmark("brief", hold="100ms")
    cluster.run_admin_command("group", "update", "group0", retention="1s", yes=True)
    wait_until(lambda: not list_bookmarks(cluster)["brief"]["offered"], "a maintenance pass")
    offered_names = {name for name, entry in list_bookmarks(cluster).items() if entry["offered"]}
    assert offered_names == {"before-rollback-test", *undo_names}


def test_planned_failover_succeeds_only_if_production_was_drained(cluster):
    cluster.fail_over(planned=True)
    assert cluster.fail_over(planned=True)["volumes"]
    cluster.run_admin_command("failback", "group0", yes=True)
    cluster.fail_over()
    with pytest.raises(CommandError, match="already failed over without draining"):
        cluster.fail_over(planned=True)


def test_accepting_production_holds_the_replaced_copy(cluster):
    volume = cluster.get_volumes(host="host0")[0]
    _, hashes = cluster.write_and_bookmark()
    cluster.stop_nodes("host0")
    Path(volume["path"]).unlink()
    Path(volume["path"]).write_bytes(os.urandom(volume["size_bytes"]))
    cluster.start_nodes("host0")
    wait_until(lambda: "volume accept" in str(cluster.get_group_status()["reasons"]), "the refusal")
    result = cluster.run_admin_command("volume", "accept", "group0", volume["name"], keep="production", yes=True)
    wait_until_history_is_trimmed(cluster)
    assert cluster.hash_point(result["undo_bookmark"]) == hashes


def test_accepting_production_holds_every_synchronous_write(start_cluster):
    cluster = start_cluster(mode="sync", volumes_per_host=1)
    (volume,) = cluster.get_volumes(host="host0")
    blocks = []
    with concurrent.futures.ThreadPoolExecutor() as executor:
        executor.submit(write_until_fenced, volume, blocks)
        wait_until(lambda: len(blocks) > 3, "acknowledged writes")
        cluster.kill_nodes("host0")
    Path(volume["path"]).unlink()
    Path(volume["path"]).write_bytes(os.urandom(volume["size_bytes"]))
    cluster.start_nodes("host0")
    wait_until(lambda: "volume accept" in str(cluster.get_group_status()["reasons"]), "the refusal")
    result = cluster.run_admin_command("volume", "accept", "group0", volume["name"], keep="production", yes=True)
    wait_until_history_is_trimmed(cluster)
    if "salvages" in result:  # The last watermark preceded the last acknowledged write.
        image = cluster.run_admin_command("salvage", "open", "group0", result["salvages"][0])
    else:
        name = [name for name in list_bookmarks(cluster) if name.startswith("before-accept")][-1]
        image = cluster.run_admin_command("image", "open", "group0", at=name, exclude_host="host1")
    check_volumes_start_with(image["volumes"], {volume["name"]: b"".join(blocks)})


def write_while_host1_is_silent(cluster):
    """Returns the hashes of the last point of both hosts, and the newer ones of host0."""
    _, hashes = cluster.write_and_bookmark(20)
    cluster.kill_nodes("host1")
    volumes = cluster.get_volumes(host="host0")
    cluster.run_load(volumes, count=100)
    newer_hashes = hash_volumes({"volumes": volumes})
    wait_until(lambda: cluster.hash_point("latest", exclude_host="host1") == newer_hashes, "the replication")
    return hashes, newer_hashes


def test_failover_holds_what_other_hosts_wrote_while_one_was_silent(cluster):
    hashes, newer_hashes = write_while_host1_is_silent(cluster)
    failover = cluster.fail_over()
    assert hash_volumes(failover) == hashes
    wait_until_history_is_trimmed(cluster)
    (name,) = failover["newer_bookmarks"]
    assert list_bookmarks(cluster)[name]["excluded_hosts"] == ["host1"]
    assert cluster.hash_point(name, exclude_host="host1") == newer_hashes
    with pytest.raises(CommandError, match="with --exclude-host host1"):
        cluster.fail_over(at=name)
    with pytest.raises(CommandError, match="volumes of host1 will not be served.*--yes"):
        cluster.run_admin_command("failover", "group0", exclude_host="host1")
    assert hash_volumes(cluster.fail_over(exclude_host="host1")) == newer_hashes


def test_later_exclusion_keeps_served_writes_and_names_the_newer_point(cluster):
    _, newer_hashes = write_while_host1_is_silent(cluster)
    first = cluster.fail_over()
    volumes = [volume for volume in first["volumes"] if volume["host"] == "host0"]
    cluster.run_load(volumes, count=10)
    served_hashes = hash_volumes({"volumes": volumes})
    second = cluster.fail_over(exclude_host="host1")
    assert hash_volumes(second) == served_hashes
    (name,) = first["newer_bookmarks"]
    assert f"`failover group0 --at {name} --exclude-host host1`" in str(second["warnings"])
    assert hash_volumes(cluster.fail_over(at=name, exclude_host="host1")) == newer_hashes


def test_later_exclusion_keeps_a_chosen_point(cluster):
    point, hashes = cluster.write_and_bookmark(20)
    write_while_host1_is_silent(cluster)
    cluster.fail_over(at=point)
    assert hash_volumes(cluster.fail_over(exclude_host="host1")).items() < hashes.items()


def test_deleting_a_group_with_a_salvage_image_requires_force(cluster):
    point, _ = cluster.write_and_bookmark(20)
    cluster.write_and_bookmark(20)
    cluster.fail_over(at=point)
    (salvage,) = cluster.run_admin_command("failback", "group0", yes=True)["salvages"]
    with pytest.raises(CommandError, match=f"salvage={salvage} .* --force"):
        cluster.run_admin_command("group", "delete", "group0", yes=True)
    cluster.run_admin_command("group", "delete", "group0", yes=True, force=True)


def test_longer_hold_of_an_exclusion_bookmark_outlasts_the_exclusion(cluster):
    (name,) = cluster.fail_over(exclude_host="host1")["exclusion_bookmarks"]
    cluster.run_admin_command("bookmark", "hold", "group0", name, "30d")
    cluster.run_admin_command("failback", "group0", yes=True)
    wait_until(lambda: not list_bookmarks(cluster)[name].get("held_indefinitely"), "the end of the exclusion")
    assert list_bookmarks(cluster)[name]["hold_remaining_seconds"] > 29 * 86400
