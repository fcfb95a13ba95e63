"""A failback can be prepared before its downtime, and can return the volumes to a host with another name."""

import contextlib
import os
import signal

import nbd
import pytest

from harness import CommandError, connect_nbd, hash_volumes, wait_until
from harness.contract import VolumeModel, expect_failure
from harness.processes import get_read_bytes
from harness.production_storage import read_export, write_export
from harness.restores import fail_back

VOLUME_BYTES = 16 << 20
VOLUME = "host0-vol0"


def test_prepared_failback_does_not_read_the_volume_again(start_cluster):
    cluster = start_cluster(hosts=1, volumes_per_host=1, volume_size=VOLUME_BYTES, rtt="4ms")
    assert "not failed over" in expect_failure(1, cluster.run_admin_command, "failback", "group0", prepare=True)
    model = VolumeModel(cluster.get_volumes())
    model.write_extents(VOLUME, [(0, VOLUME_BYTES)])
    model.volumes = cluster.fail_over(planned=True)["volumes"]
    model.write_extents(VOLUME, [(0, 1 << 20)])
    with connect_nbd(model.volumes[0]["nbd_uri"]):
        result = cluster.run_admin_command("failback", "group0", prepare=True)
    assert result["prepared"] and result["bytes_transferred"] == 1 << 20
    status = cluster.get_group_status()
    assert status["state"] == "failed_over" and "failback is prepared" in str(status["reasons"])

    model.write_blocks()
    pid = cluster.get_node("host0")["pid"]
    initial_read_bytes = get_read_bytes(pid)
    fail_back(cluster)
    assert get_read_bytes(pid) - initial_read_bytes < VOLUME_BYTES / 2
    assert cluster.hash_production() == cluster.hash_new_point() == model.get_hashes()


def test_failback_to_a_host_with_another_name(start_cluster):
    cluster = start_cluster(hosts=2, groups=2, volumes_per_host=1, volume_size="4MiB", rtt="4ms")
    (old_volume,) = cluster.get_volumes(host="host0")
    model = VolumeModel([old_volume])
    model.write_blocks()
    old_point, old_hashes = model.check_replication(cluster), model.get_hashes()
    cluster.kill_nodes("host0")
    model.volumes = cluster.fail_over()["volumes"]
    model.write_blocks()
    for mapping, cause in [
        ("host0", "HOST=OTHER_HOST"),
        ("host7=host1", "host=host7 is not in group"),
        ("host0=host1", f"host=host1 has no volume={VOLUME}"),
    ]:
        with pytest.raises(CommandError, match=cause):
            fail_back(cluster, host=mapping)

    path = cluster.directory / "replacement.raw"
    path.write_bytes(bytes(old_volume["size_bytes"]))
    with open(cluster.get_node("host1")["config"], "a") as config:
        config.write(f'\n[[volume]]\nname = "{VOLUME}"\npath = "{path}"\n')
    cluster.signal_nodes(signal.SIGHUP, "host1")
    wait_until(lambda: fail_back(cluster, host="host0=host1", prepare=True), "the preparation", 30)
    model.write_blocks()
    fail_back(cluster, host="host0=host1")
    model.volumes = [old_volume | {"nbd_uri": old_volume["nbd_uri"].replace("host0.sock", "host1.sock")}]
    assert hash_volumes({"volumes": model.volumes}) == model.get_hashes()
    model.write_blocks()

    cluster.start_nodes("host0")
    wait_until(lambda: "group_fenced" in cluster.read_log("host0"), "the fence of the replaced host", 30)
    with pytest.raises(nbd.Error):
        write_export(old_volume["nbd_uri"], b"x" * 4096)
    assert hash_volumes({"volumes": [old_volume]}) == cluster.hash_point(old_point) == old_hashes
    model.check_replication(cluster)


@pytest.mark.parametrize("cancels_failback", [False, True])
def test_blank_disk_is_refused_after_a_cancelled_failback(start_cluster, cancels_failback):
    cluster = start_cluster(hosts=1, volumes_per_host=1, volume_size="4MiB", rtt="4ms")
    (volume,) = cluster.get_volumes()
    data = os.urandom(4096)
    write_export(volume["nbd_uri"], data)
    cluster.fail_over(planned=True)
    if cancels_failback:
        assert fail_back(cluster, prepare=True)["bytes_transferred"] == 0
        cluster.fail_over()

    cluster.kill_nodes("host0")
    os.truncate(volume["path"], 0)
    os.truncate(volume["path"], volume["size_bytes"])
    cluster.start_nodes("host0")

    def get_outcome():
        if "it is empty, but it held data" in cluster.read_log("host0"):
            return "refused"
        with contextlib.suppress(nbd.Error):
            return "served" if read_export(volume["nbd_uri"], len(data)) == bytes(len(data)) else None

    if wait_until(get_outcome, "the refusal or a read of the blank disk") == "served":
        pytest.fail(f"volume={VOLUME} is served with zeros")
