"""An asynchronous host returns from a power loss with an old disk that differs only in a marked region."""

import os
import shutil
from pathlib import Path

import nbd

from harness import connect_nbd, wait_until
from harness.production_storage import read_point, wait_for_reason, write_export

OLD_BLOCK, NEW_BLOCK = b"o" * 4096, b"n" * 4096
VOLUME = "host0-vol0"


def restart_with_old_volume(cluster):
    """The old volume keeps the current state file, and has its fingerprint. Returns whether it is refused."""
    (volume,) = cluster.get_volumes()
    with connect_nbd(volume["nbd_uri"]) as handle:
        handle.pwrite(NEW_BLOCK, 0)
        handle.flush()
        for index in range(8):
            handle.pwrite(OLD_BLOCK, (index + 1) * 4096)
    # Only a stop certainly renews the fingerprints. The next write marks the first block again.
    cluster.stop_nodes("host0")
    cluster.start_nodes("host0")
    with connect_nbd(volume["nbd_uri"]) as handle:
        handle.pwrite(OLD_BLOCK, 9 * 4096)
        cluster.create_bookmark()
        cluster.kill_nodes("host0")
    with open(volume["path"], "r+b") as file:
        file.write(OLD_BLOCK)
    shutil.rmtree(cluster.directory / "run" / "host0")
    Path(volume["path"] + ".tidemark.writes").unlink()
    cluster.start_nodes("host0")

    def get_settled_state():
        state = cluster.get_group_status()["state"]
        return state if state == "refused" or (state == "replicating" and find_hold(cluster)) else None

    return wait_until(get_settled_state, "the end of the resync", 30) == "refused"


def find_hold(cluster):
    bookmarks = cluster.run_admin_command("bookmark", "list", "group0")["bookmarks"]
    return next((entry["name"] for entry in bookmarks if entry["name"].startswith("before-resync-")), None)


def test_point_before_the_resync_is_held(small_cluster):
    restart_with_old_volume(small_cluster)
    assert read_point(small_cluster, VOLUME, len(NEW_BLOCK), at=find_hold(small_cluster)) == NEW_BLOCK


def test_point_before_the_resync_is_held_although_trimming_has_passed_it(start_cluster):
    cluster = start_cluster(volumes_per_host=1, volume_size="1MiB", rtt="4ms", retention="1s")
    with connect_nbd(cluster.get_volumes(name=VOLUME)[0]["nbd_uri"]) as handle:
        handle.pwrite(NEW_BLOCK, 0, nbd.CMD_FLAG_FUA)
    cluster.create_bookmark()
    cluster.kill_nodes("host0")
    shutil.rmtree(cluster.directory / "run" / "host0")
    wait_until(
        lambda: len(cluster.run_admin_command("point", "list", "group0", exclude_host="host0")["ranges"]) > 1,
        "a trim beyond the newest point",
    )
    cluster.start_nodes("host0")
    hold = wait_until(lambda: find_hold(cluster), "the hold", 30)
    assert read_point(cluster, VOLUME, len(NEW_BLOCK), at=hold) == NEW_BLOCK


def test_power_losses_leave_a_bounded_number_of_holds(small_cluster):
    (volume,) = small_cluster.get_volumes()
    names = set()

    def list_holds():
        bookmarks = small_cluster.run_admin_command("bookmark", "list", "group0")["bookmarks"]
        return {entry["name"] for entry in bookmarks if entry["name"].startswith("before-resync-")}

    while len(names) <= 16:
        with connect_nbd(volume["nbd_uri"]) as handle:
            handle.pwrite(NEW_BLOCK, 0, nbd.CMD_FLAG_FUA)
        small_cluster.kill_nodes("host0")
        shutil.rmtree(small_cluster.directory / "run" / "host0")
        small_cluster.start_nodes("host0")
        names |= wait_until(lambda: list_holds() - names, "a new hold", 30)
    wait_until(lambda: len(list_holds()) == 16, "the deletion of a hold", 30)


def test_resync_of_an_old_volume_is_reported_and_held_until_the_operator_confirms(small_cluster):
    restart_with_old_volume(small_cluster)
    hold = find_hold(small_cluster)
    small_cluster.stop_nodes("host0", "recovery0")
    small_cluster.start_cluster()
    wait_for_reason(small_cluster, f"bookmark delete group0 {hold}")
    assert small_cluster.get_group_status()["health"] != "ok"
    bookmarks = small_cluster.run_admin_command("bookmark", "list", "group0")["bookmarks"]
    assert [entry["name"] for entry in bookmarks if entry.get("held_indefinitely")] == [hold]
    assert read_point(small_cluster, VOLUME, len(NEW_BLOCK), at=hold) == NEW_BLOCK
    small_cluster.run_admin_command("bookmark", "delete", "group0", hold, yes=True)
    small_cluster.wait_for_group_status(health="ok")


def test_power_loss_that_changes_no_block_needs_no_confirmation(small_cluster):
    (volume,) = small_cluster.get_volumes()
    small_cluster.write_and_bookmark(2000)
    small_cluster.kill_nodes("host0")
    shutil.rmtree(small_cluster.directory / "run" / "host0")
    Path(volume["path"] + ".tidemark.writes").unlink()
    # These writes also make the volume differ from the recovery site.
    small_cluster.set_link(down=True, rtt="200ms")
    small_cluster.start_nodes("host0")
    load = small_cluster.start_load(rate=200)
    load.wait_for_writes(50)
    small_cluster.set_link(up=True)
    wait_until(lambda: find_hold(small_cluster), "the hold", 60)
    small_cluster.wait_for_group_status(health="ok")


def test_unconfirmed_resyncs_leave_a_bounded_number_of_unlimited_holds(small_cluster):
    (volume,) = small_cluster.get_volumes()
    write_export(volume["nbd_uri"], OLD_BLOCK)
    small_cluster.create_bookmark()
    names = []

    def list_holds():
        bookmarks = small_cluster.run_admin_command("bookmark", "list", "group0")["bookmarks"]
        return [entry["name"] for entry in bookmarks if entry.get("held_indefinitely")]

    while len(names) <= 16:
        small_cluster.kill_nodes("link")
        write_export(volume["nbd_uri"], os.urandom(4096))
        small_cluster.kill_nodes("host0", "source0")  # A stalled relay could deliver the write after the link's return.
        shutil.rmtree(small_cluster.directory / "run" / "host0")
        Path(volume["path"] + ".tidemark.writes").unlink()
        small_cluster.start_nodes("link", "source0", "host0")
        names += wait_until(lambda: set(list_holds()) - set(names), "a new hold", 30)
    wait_until(lambda: list_holds() == names[:1] + names[2:], "the expiry of the second hold", 30)
