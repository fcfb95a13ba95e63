"""A closed, superseded or outdated NBD connection cannot overwrite later content."""

import contextlib
import os
import signal
import socket
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import parse_qs, urlsplit

import nbd
import pytest

from harness import CommandError, connect_nbd, run_command, wait_until
from harness.waiting import wait_for_listener

MEBIBYTE = 1 << 20
OLD_BLOCK = b"1" * 4096
NEW_BLOCK = b"2" * 4096
# Sends NBD_OPT_EXPORT_NAME, and exits without the reply.
EXITING_CLIENT_PROGRAM = """
import socket, struct, sys
client = socket.socket(socket.AF_UNIX)
client.connect(sys.argv[1])
client.recv(18)
client.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 1, len(sys.argv[2])) + sys.argv[2].encode())
"""
CLIENT_PROGRAM = """
import nbd, sys
for statement in sys.stdin:
    try:
        exec(statement)
        print("ok", flush=True)
    except nbd.Error as error:
        print(error.errno, flush=True)
"""


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(hosts=1, volumes_per_host=1, volume_size="128MiB")


def get_production_uri(cluster):
    return cluster.get_volumes()[0]["nbd_uri"]


def add_export_parameters(uri, parameters):
    return uri.replace("?", parameters + "?")


def read_restore_generation(uri):
    handle = nbd.NBD()
    handle.set_full_info(True)
    handle.connect_uri(uri)
    return handle.get_export_description().removeprefix("restore_generation=")


def send_writes_and_close(uri, writes):
    handle = nbd.NBD()
    handle.connect_uri(uri)
    for offset, data in writes:
        handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(data)), offset)
    while handle.aio_get_direction() & nbd.AIO_DIRECTION_WRITE:
        handle.poll(-1)
    del handle


@contextlib.contextmanager
def start_reconnecting_client(cluster, directory):
    """Yields a handle on a qemu-nbd process, which reconnects to the splitter at its next request."""
    server_path = get_production_uri(cluster).partition("socket=")[2]
    options = f"driver=nbd,server.type=unix,server.path={server_path},export=host0-vol0,reconnect-delay=120"
    socket_path = directory / "qemu.sock"
    with subprocess.Popen(["qemu-nbd", "--socket", socket_path, "--image-opts", options]) as process:
        try:
            wait_for_listener(socket_path)
            with connect_nbd(f"nbd+unix:///?socket={socket_path}") as handle:
                yield handle
        finally:
            process.kill()


def enter_sync_mode(cluster):
    cluster.run_admin_command("group", "set-mode", "group0", "sync")
    cluster.wait_for_group_status(mode="sync")


def test_queued_write_of_a_closed_connection_precedes_the_next_connection(cluster):
    uri = get_production_uri(cluster)
    enter_sync_mode(cluster)
    cluster.set_link(down=True)
    # With 4 KiB of overhead per request, these two fill the connection's 64 MiB.
    large_writes = [(index * 32 * MEBIBYTE, b"x" * (32 * MEBIBYTE - 4096)) for index in (1, 2)]
    small_writes = [(MEBIBYTE + index * 4096, OLD_BLOCK) for index in range(32)]
    send_writes_and_close(uri, [*large_writes, *small_writes, (0, OLD_BLOCK)])
    with connect_nbd(uri) as handle:
        cookie = handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(NEW_BLOCK)), 0, flags=nbd.CMD_FLAG_FUA)
        cluster.set_link(up=True)
        while not handle.aio_command_completed(cookie):
            handle.poll(-1)
        cluster.create_bookmark()
        assert handle.pread(4096, 0) == NEW_BLOCK


@pytest.mark.parametrize("site", ["source", "recovery"])
def test_attachment_supersedes_only_its_own_earlier_connections(cluster, site):
    uri = get_production_uri(cluster) if site == "source" else cluster.fail_over()["volumes"][0]["nbd_uri"]
    with (
        connect_nbd(add_export_parameters(uri, "@attachment=7@sequence=1")) as superseded,
        connect_nbd(add_export_parameters(uri, "@attachment=8@sequence=1")) as sibling,
        connect_nbd(add_export_parameters(uri, "@attachment=7@sequence=2")) as current,
    ):
        current.pwrite(NEW_BLOCK, 0)
        with pytest.raises(nbd.Error):
            superseded.pwrite(OLD_BLOCK, 0)
        assert superseded.aio_is_dead() or superseded.aio_is_closed()
        sibling.pwrite(OLD_BLOCK, 4096)
        assert current.pread(8192, 0) == NEW_BLOCK + OLD_BLOCK


def test_restore_generation_outlasts_a_restart(cluster):
    uri = get_production_uri(cluster)
    cluster.run_admin_command("rollback", "group0", at=cluster.create_bookmark()["point"], yes=True)
    cluster.kill_nodes("host0")
    cluster.start_nodes("host0")
    with pytest.raises(nbd.Error, match="policy"), connect_nbd(add_export_parameters(uri, "@generation=0")):
        pass
    with connect_nbd(add_export_parameters(uri, f"@generation={read_restore_generation(uri)}")) as current:
        current.pwrite(NEW_BLOCK, 0)


def test_uri_of_an_earlier_failover_is_refused(cluster):
    point = cluster.create_bookmark()["point"]
    cluster.write_and_bookmark(50)
    uri = cluster.fail_over()["volumes"][0]["nbd_uri"]
    cluster.fail_over(at=point)
    with pytest.raises(nbd.Error, match="policy"), connect_nbd(uri):
        pass


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_idle_client_prevents_a_rollback_after_a_splitter_restart(cluster, scratch_directory, signal_number):
    point = cluster.create_bookmark()["point"]
    with start_reconnecting_client(cluster, scratch_directory) as handle:
        handle.pwrite(OLD_BLOCK, 0, nbd.CMD_FLAG_FUA)
        cluster.kill_nodes("host0", signal_number=signal_number)
        cluster.start_nodes("host0")
        with pytest.raises(CommandError, match="process qemu-nbd pid=.*without detaching"):
            cluster.run_admin_command("rollback", "group0", at=point, yes=True)
    cluster.run_admin_command("rollback", "group0", at=point, yes=True, forget_clients=True)


def lose_host_and_fail_back(cluster):
    cluster.kill_nodes("host0")
    with connect_nbd(cluster.fail_over()["volumes"][0]["nbd_uri"]) as handle:
        handle.pwrite(NEW_BLOCK, 0)
    cluster.start_nodes("host0")
    cluster.run_admin_command("failback", "group0", yes=True)


class ChildClient:
    """A libnbd client in a child process, which is no ancestor of the test's admin commands."""

    def __init__(self, process):
        self._process = process

    def execute_statement(self, statement):
        """Returns "ok" or the name of the error number."""
        print(statement, file=self._process.stdin, flush=True)
        return self._process.stdout.readline().strip()

    def replace_connection(self, uri):
        assert self.execute_statement(f"handle = nbd.NBD(); handle.connect_uri({uri!r})") == "ok"

    def write_block(self, block):
        return self.execute_statement(f"handle.pwrite({block!r}, 0)")


@pytest.fixture
def child_client(cluster):
    command = [sys.executable, "-c", CLIENT_PROGRAM]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:
        client = ChildClient(process)
        client.replace_connection(get_production_uri(cluster))
        assert client.write_block(OLD_BLOCK) == "ok"
        yield client


def assert_client_needs_generation_to_write(client, uri):
    # The second connection follows a disconnection by the client, which must not end the refusal.
    for _ in range(2):
        client.replace_connection(uri)
        assert client.write_block(OLD_BLOCK) == "EPERM"
        assert client.execute_statement(f"assert handle.pread(4096, 0) == {NEW_BLOCK!r}") == "ok"
    client.replace_connection(add_export_parameters(uri, f"@generation={read_restore_generation(uri)}"))
    assert client.write_block(NEW_BLOCK) == "ok"


def test_qemu_from_before_a_failback_cannot_write_after_reconnecting(cluster, scratch_directory):
    with start_reconnecting_client(cluster, scratch_directory) as stale:
        stale.pread(4096, 0)
        lose_host_and_fail_back(cluster)
        with pytest.raises(nbd.Error):
            stale.pwrite(OLD_BLOCK, 0)
        with connect_nbd(get_production_uri(cluster)) as handle:
            assert handle.pread(4096, 0) == NEW_BLOCK


def test_any_interrupted_process_is_read_only_after_a_failback(cluster, child_client):
    lose_host_and_fail_back(cluster)
    assert_client_needs_generation_to_write(child_client, get_production_uri(cluster))


def test_process_that_disconnects_after_a_refused_write_is_read_only_after_a_failback(cluster, child_client):
    assert child_client.write_block(NEW_BLOCK) == "ok"
    cluster.fail_over(planned=True, force=True)
    assert child_client.write_block(OLD_BLOCK) != "ok"
    assert child_client.execute_statement("handle.shutdown()") == "ok"
    cluster.run_admin_command("failback", "group0", yes=True)
    assert_client_needs_generation_to_write(child_client, get_production_uri(cluster))


def test_process_that_detached_before_the_failover_writes_after_a_failback(cluster, child_client):
    assert child_client.execute_statement("handle.shutdown()") == "ok"
    # The splitter stores its clients before it accepts this connection.
    with connect_nbd(get_production_uri(cluster)):
        pass
    lose_host_and_fail_back(cluster)
    child_client.replace_connection(get_production_uri(cluster))
    assert child_client.write_block(OLD_BLOCK) == "ok"


@pytest.mark.parametrize("workflow", ["failback", "planned_failback", "rollback"])
def test_process_that_loses_a_connection_and_orders_a_restore_needs_the_generation(cluster, workflow):
    uri = get_production_uri(cluster)
    with connect_nbd(uri) as earlier:
        earlier.pwrite(NEW_BLOCK, 0)
        if workflow == "failback":
            lose_host_and_fail_back(cluster)
        elif workflow == "planned_failback":
            cluster.fail_over(planned=True, force=True)
            cluster.run_admin_command("failback", "group0", yes=True)
        else:
            point = cluster.create_bookmark()["point"]
            earlier.pwrite(OLD_BLOCK, 0)
            cluster.kill_nodes("host0")
            cluster.start_nodes("host0")
            cluster.run_admin_command("rollback", "group0", at=point, yes=True)
        with connect_nbd(uri) as handle, pytest.raises(nbd.Error, match="not permitted"):
            handle.pwrite(OLD_BLOCK, 0)
        with connect_nbd(add_export_parameters(uri, f"@generation={read_restore_generation(uri)}")) as handle:
            handle.pwrite(OLD_BLOCK, 4096)
            assert handle.pread(8192, 0) == NEW_BLOCK + OLD_BLOCK


@pytest.mark.parametrize("workflow", ["failback", "planned_failback", "rollback"])
def test_process_that_closes_its_connection_and_orders_a_restore_writes_afterwards(cluster, workflow):
    uri = get_production_uri(cluster)
    point = cluster.create_bookmark()["point"]
    handle = nbd.NBD()
    handle.connect_uri(uri)
    handle.pwrite(OLD_BLOCK, 0)
    # The splitter stores the end of the connection before it closes its own side.
    with socket.fromfd(handle.aio_get_fd(), socket.AF_UNIX, socket.SOCK_STREAM) as connection:
        connection.shutdown(socket.SHUT_WR)
        connection.settimeout(120)
        assert connection.recv(1) == b""
    if workflow == "failback":
        lose_host_and_fail_back(cluster)
    elif workflow == "planned_failback":
        cluster.fail_over(planned=True)
        cluster.run_admin_command("failback", "group0", yes=True)
    else:
        cluster.run_admin_command("rollback", "group0", at=point, yes=True)
    restored_block = {"failback": NEW_BLOCK, "planned_failback": OLD_BLOCK, "rollback": bytes(4096)}[workflow]
    with connect_nbd(uri) as handle:
        handle.pwrite(NEW_BLOCK, 4096)
        assert handle.pread(8192, 0) == restored_block + NEW_BLOCK


def test_sigterm_lets_a_waiting_client_resend_its_write(cluster, scratch_directory):
    enter_sync_mode(cluster)
    cluster.set_link(down=True)
    with (
        start_reconnecting_client(cluster, scratch_directory) as handle,
        open(cluster.get_volumes()[0]["path"], "rb") as volume_file,
    ):
        cookie = handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(NEW_BLOCK)), 0)
        wait_until(lambda: os.pread(volume_file.fileno(), 4096, 0) == NEW_BLOCK, "the local write")
        cluster.stop_nodes("host0")
        cluster.set_link(up=True)
        cluster.start_nodes("host0")
        while not handle.aio_command_completed(cookie):
            handle.poll(-1)


def test_qemu_copies_an_unaligned_write_from_an_image(cluster, scratch_directory):
    offset, data = 1_048_676, b"x" * 1000
    with connect_nbd(get_production_uri(cluster)) as handle:
        handle.pwrite(data, offset)
    copy_path = scratch_directory / "copy.raw"
    with cluster.open_image(cluster.create_bookmark()["point"]) as image:
        run_command("qemu-img", "convert", "-f", "raw", "-O", "raw", image["volumes"][0]["nbd_uri"], copy_path)
    with open(copy_path, "rb") as copy:
        assert os.pread(copy.fileno(), len(data), offset) == data


def test_client_that_exits_during_its_handshake_does_not_block_a_rollback(cluster):
    cluster.create_bookmark("target")
    (socket_path,) = parse_qs(urlsplit(cluster.get_volumes()[0]["nbd_uri"]).query)["socket"]
    appliances = cluster.get_node_names(role="appliance", site="source")
    cluster.suspend_nodes(*appliances)
    cluster.kill_nodes("host0")
    with ThreadPoolExecutor() as executor:
        start = executor.submit(cluster.start_nodes, "host0")
        command = [sys.executable, "-c", EXITING_CLIENT_PROGRAM, socket_path, cluster.get_volumes()[0]["name"]]
        wait_until(lambda: subprocess.run(command).returncode == 0, "the splitter accepts a connection")
        start.result()
    cluster.resume_nodes(*appliances)
    cluster.create_bookmark()
    assert cluster.run_admin_command("rollback", "group0", at="target", yes=True)["bytes_transferred"] == 0
