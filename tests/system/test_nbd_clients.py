"""Standard NBD clients work against production volumes and test images."""

import json
import random

import pytest

from harness import hash_volumes, run_command

VOLUME_BYTES = 16 << 20


def check_nbdinfo(nbd_uri):
    (export,) = json.loads(run_command("nbdinfo", "--json", nbd_uri))["exports"]
    assert export["export-size"] == VOLUME_BYTES
    assert export["can_flush"] and export["can_fua"] and export["can_trim"] and export["can_zero"]
    assert not export["is_read_only"]
    extents = json.loads(run_command("nbdinfo", "--map", "--json", nbd_uri))
    assert sum(extent["length"] for extent in extents) == VOLUME_BYTES


def check_copy_tools(nbd_uri, directory):
    source_path, copy_path = directory / "source.raw", directory / "copy.raw"
    copy_commands = [["nbdcopy"], ["qemu-img", "convert", "-n", "-f", "raw", "-O", "raw"]]
    for copy_command in copy_commands:
        content = b"".join(random.choice([random.randbytes, bytes])(1 << 20) for _ in range(VOLUME_BYTES >> 20))
        source_path.write_bytes(content)
        run_command(*copy_command, source_path, nbd_uri)
        run_command("qemu-img", "compare", "-f", "raw", "-F", "raw", source_path, nbd_uri)
        run_command("nbdcopy", nbd_uri, copy_path)
        assert copy_path.read_bytes() == content


def check_qemu_io(nbd_uri):
    commands = [
        "write -P 0x5a 0 1M",
        "write -f -P 0xa5 4608 1536",
        "write -z 65536 65536",
        "discard 256K 128K",
        "flush",
        "read -P 0x5a 0 4608",
        "read -P 0xa5 4608 1536",
        "read -P 0 65536 65536",
        "read -P 0 256K 128K",
        "read -P 0x5a 384K 640K",
    ]
    options = [argument for command in commands for argument in ("-c", command)]
    assert "failed" not in run_command("qemu-io", "-f", "raw", "--discard=unmap", *options, nbd_uri)


def check_fio(nbd_uri):
    workload = ["--rw=randwrite", "--bsrange=512-64k", "--iodepth=16", "--offset=8M", "--size=8M"]
    verification = ["--verify=crc32c", "--verify_fatal=1", "--verify_state_save=0"]
    assert "err= 0" in run_command(
        "fio", "--name=verify", "--ioengine=nbd", f"--uri={nbd_uri}", *workload, *verification
    )


def run_clients(nbd_uri, directory):
    check_nbdinfo(nbd_uri)
    check_copy_tools(nbd_uri, directory)
    check_qemu_io(nbd_uri)
    check_fio(nbd_uri)


@pytest.fixture
def small_cluster(start_cluster):
    return start_cluster(volumes_per_host=1, volume_size=VOLUME_BYTES)


def test_clients_on_a_production_volume_are_replicated(small_cluster, scratch_directory):
    run_clients(small_cluster.get_volumes()[0]["nbd_uri"], scratch_directory)
    with small_cluster.open_image(small_cluster.create_bookmark()["point"]) as image:
        assert hash_volumes(image) == hash_volumes(small_cluster.get_status())


def test_clients_on_a_test_image_are_isolated(small_cluster, scratch_directory):
    small_cluster.run_load(count=500)
    with small_cluster.open_image(small_cluster.create_bookmark()["point"]) as image:
        run_clients(image["volumes"][0]["nbd_uri"], scratch_directory)
    small_cluster.check_replication()
