"""A volume that another program writes is not protected, and a protected one refuses such programs."""

import pytest

from harness import CommandError, run_command


def test_qemu_reads_a_protected_file_only_when_forced_and_never_writes_it(cluster):
    path = cluster.get_volumes()[0]["path"]
    with pytest.raises(CommandError, match="lock"):
        run_command("qemu-io", "--format=raw", "--cmd", "write 0 4k", path)
    assert "read 4096/4096" in run_command("qemu-io", "--format=raw", "-r", "--force-share", "--cmd", "read 0 4k", path)
