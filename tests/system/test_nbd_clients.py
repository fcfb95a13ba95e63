"""Standard NBD clients work against production volumes and test images."""

import contextlib
import json
import random
import re
import shutil
import subprocess
from pathlib import Path

import pytest

from harness import get_binary_path, hash_volumes, run_command, wait_until
from harness.block_devices import find_missing_kernel_support, mount_volume
from harness.cluster import UNASSIGNED_PORT

VOLUME_BYTES = 16 << 20


def check_nbdinfo(nbd_uri):
    (export,) = json.loads(run_command("nbdinfo", "--json", nbd_uri))["exports"]
    assert export["export-size"] == VOLUME_BYTES
    assert export["can_flush"] and export["can_fua"] and export["can_trim"] and export["can_zero"]
    assert export["can_multi_conn"]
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


def test_libnbd_and_qemu_connect_with_tls(small_cluster, scratch_directory):
    host = small_cluster.get_node("host0")
    volume_name = small_cluster.get_volumes(host="host0")[0]["name"]
    credentials = small_cluster.directory / "credentials"
    pki = scratch_directory / "pki"
    pki.mkdir()
    for source, target in [("authority.crt", "ca-cert"), ("admin.crt", "client-cert"), ("admin.key", "client-key")]:
        shutil.copy(credentials / source, pki / f"{target}.pem")

    # The certificates name the deployment's loopback address.
    ip_address, port = small_cluster.get_node("source0")["address"].split(":")[0], UNASSIGNED_PORT
    config_path = Path(host["config"])
    small_cluster.stop_nodes("host0")
    config_path.write_text(re.sub("nbd_address = .*", f'nbd_address = "{ip_address}:{port}"', config_path.read_text()))
    with subprocess.Popen([get_binary_path("tidemark"), "splitter", "--config", config_path]) as splitter:
        try:
            uri = f"nbds://{ip_address}:{port}/{volume_name}?tls-certificates={pki}"
            assert json.loads(wait_until(lambda: run_command("nbdinfo", "--json", uri), "the NBD server"))["TLS"]
            image = f"driver=nbd,host={ip_address},port={port},export={volume_name},tls-creds=tls"
            commands = ["-c", "write -P 7 1 1M", "-c", "read -P 7 1 1M"]
            for version in ["1.2", "1.3"]:
                priority = f"NORMAL:-VERS-ALL:+VERS-TLS{version}"
                tls_object = f"tls-creds-x509,id=tls,endpoint=client,dir={pki},priority={priority}"
                assert "failed" not in run_command("qemu-io", "--object", tls_object, *commands, "--image-opts", image)
        finally:
            splitter.terminate()


@pytest.mark.skipif(bool(reason := find_missing_kernel_support()), reason=reason or "")
def test_harness_detaches_a_device_whose_mount_another_namespace_has_copied(small_cluster, scratch_directory):
    with contextlib.ExitStack() as exit_stack:
        with mount_volume(scratch_directory, small_cluster.get_volumes()[0]["nbd_uri"], is_new=True):
            command = ["unshare", "--mount", "sh", "-c", "echo; exec cat"]
            process = exit_stack.enter_context(subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE))
            process.stdout.readline()
        assert str(scratch_directory) not in run_command("losetup", "--list")
