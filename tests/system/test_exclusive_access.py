"""A volume that another program writes is not protected, and a protected one refuses such programs."""

import pytest

from harness import CommandError, run_command
from harness.block_devices import detach_loop_device, find_missing_kernel_support


def test_qemu_reads_a_protected_file_only_when_forced_and_never_writes_it(cluster):
    path = cluster.get_volumes()[0]["path"]
    with pytest.raises(CommandError, match="lock"):
        run_command("qemu-io", "--format=raw", "--cmd", "write 0 4k", path)
    assert "read 4096/4096" in run_command("qemu-io", "--format=raw", "-r", "--force-share", "--cmd", "read 0 4k", path)


def test_file_below_a_loop_device_is_not_served(cluster):
    if reason := find_missing_kernel_support():
        pytest.skip(reason)
    path = cluster.get_volumes(host="host0")[0]["path"]
    cluster.stop_nodes("host0")
    device = run_command("losetup", "--find", "--show", path).strip()
    try:
        with pytest.raises(CommandError):
            cluster.start_nodes("host0")
        assert f"backs device={device}" in cluster.read_log("host0")
    finally:
        detach_loop_device(device, path)
    cluster.start_nodes("host0")
    assert cluster.create_bookmark()["point"]
