"""The splitter forgets a client only on proof, and admits none that may have cached other content."""

import concurrent.futures
import contextlib
import json
import os
import re
import resource
import shutil
import signal
import socket
import struct
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

import nbd
import pytest

from harness import CommandError, connect_nbd, get_binary_path, run_command, wait_until
from harness.cluster import UNASSIGNED_PORT
from harness.production_storage import wait_for_reason, write_export
from harness.restores import fail_back, roll_back
from harness.waiting import wait_for_listener
from test_fencing import (
    CLIENT_PROGRAM,
    NEW_BLOCK,
    OLD_BLOCK,
    ChildClient,
    add_export_parameters,
    enter_sync_mode,
    get_production_uri,
    read_restore_generation,
)

# Relays each connection in a child process, which exits with it.
FORKING_FORWARDER_PROGRAM = """
import select, socket, socketserver, sys
class Relay(socketserver.BaseRequestHandler):
    def handle(self):
        server = socket.socket(socket.AF_UNIX)
        server.connect(sys.argv[2])
        peers = {server: self.request, self.request: server}
        while data := (source := select.select(list(peers), [], [])[0][0]).recv(65536):
            peers[source].sendall(data)
class Server(socketserver.ForkingMixIn, socketserver.UnixStreamServer):
    pass
Server(sys.argv[1], Relay).serve_forever()
"""


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(hosts=1, volumes_per_host=1)


@pytest.fixture
def start_on_tcp(cluster):
    """A function that restarts a node with an NBD port, and returns its process and the start of its URIs."""
    address = cluster.get_node("source0")["address"].split(":")[0] + f":{UNASSIGNED_PORT}"
    with contextlib.ExitStack() as exit_stack:

        def start_node(name):
            node = cluster.get_node(name)
            if node["running"]:
                cluster.stop_nodes(name)
            config_path = Path(node["config"])
            config_path.write_text(re.sub("nbd_address = .*", f'nbd_address = "{address}"', config_path.read_text()))
            command = [get_binary_path("tidemark"), node["role"], "--config", config_path]
            process = exit_stack.enter_context(subprocess.Popen(command))
            exit_stack.callback(process.kill)
            wait_until(lambda: run_command("nbdinfo", "--list", f"nbd://{address}"), "the NBD server")
            return process, f"nbd://{address}/"

        yield start_node


def restart_splitter(cluster):
    cluster.kill_nodes("host0")
    cluster.start_nodes("host0")


def confirm_stopped_clients(uri):
    run_command(
        sys.executable, "-m", "nbd", "-u", re.sub(r"\?|$", r"@forget_clients=1\g<0>", uri, count=1), "-c", "pass"
    )


def assert_write_is_refused(uri):
    with connect_nbd(uri) as handle, pytest.raises(nbd.Error, match="not permitted"):
        handle.pwrite(OLD_BLOCK, 0)


@contextlib.contextmanager
def start_child_client(uri):
    command = [sys.executable, "-c", CLIENT_PROGRAM]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:
        client = ChildClient(process)
        client.replace_connection(uri)
        assert client.write_block(OLD_BLOCK) == "ok"
        yield client


@pytest.mark.parametrize("is_reset", [False, True])
def test_tcp_client_that_does_not_detach_prevents_a_rollback_until_the_operator_confirms(
    cluster, start_on_tcp, is_reset
):
    uri = start_on_tcp("host0")[1] + "host0-vol0"
    point = cluster.create_bookmark()["point"]
    handle = nbd.NBD()
    handle.connect_uri(uri)
    handle.pwrite(OLD_BLOCK, 0)
    with socket.fromfd(handle.aio_get_fd(), socket.AF_INET, socket.SOCK_STREAM) as connection:
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", is_reset, 0))
    del handle
    with connect_nbd(uri) as other_client:
        other_client.flush()
    with pytest.raises(CommandError, match="address 127.*lost its connection.*host0-vol0@forget_clients=1"):
        roll_back(cluster, point)
    confirm_stopped_clients(uri)
    roll_back(cluster, point)
    with connect_nbd(uri) as handle:
        handle.pwrite(NEW_BLOCK, 0)


def test_other_connection_of_a_process_does_not_end_its_lost_one(cluster):
    uri, point = get_production_uri(cluster), cluster.create_bookmark()["point"]
    with start_child_client(uri) as client:
        restart_splitter(cluster)
        client.replace_connection(uri)
        assert client.execute_statement("handle.pread(4096, 0); handle.shutdown()") == "ok"
        with pytest.raises(CommandError, match="lost its connection"):
            roll_back(cluster, point)
        confirm_stopped_clients(uri)
        roll_back(cluster, point)


@pytest.mark.skipif(
    "undefined" in os.environ.get("TIDEMARK_SANITIZERS", ""),
    reason="UBSan probes a vptr through a new pipe, and reports a valid one if RLIMIT_NOFILE prevents that",
)
def test_splitter_at_its_descriptor_limit_keeps_a_lost_client(cluster):
    uri, point = get_production_uri(cluster), cluster.create_bookmark()["point"]
    with start_child_client(uri):
        restart_splitter(cluster)
        cluster.create_bookmark()
        process_id = cluster.get_node("host0")["pid"]
        limits = resource.prlimit(process_id, resource.RLIMIT_NOFILE)
        handle = nbd.NBD()
        handle.set_opt_mode(True)
        handle.connect_uri(uri)
        resource.prlimit(process_id, resource.RLIMIT_NOFILE, (3, limits[1]))
        handle.opt_go()
        handle.shutdown()
        resource.prlimit(process_id, resource.RLIMIT_NOFILE, limits)
        with pytest.raises(CommandError, match="lost its connection"):
            roll_back(cluster, point)


@pytest.mark.parametrize("forwarder", ["socat", "python"])
def test_exit_of_a_forwarding_process_does_not_end_its_client(cluster, scratch_directory, forwarder):
    server_path, socket_path = get_production_uri(cluster).partition("socket=")[2], scratch_directory / "relay.sock"
    commands = {
        "socat": ["socat", f"UNIX-LISTEN:{socket_path},fork", f"UNIX-CONNECT:{server_path}"],
        "python": [sys.executable, "-c", FORKING_FORWARDER_PROGRAM, socket_path, server_path],
    }
    uri, point = f"nbd+unix:///host0-vol0?socket={socket_path}", cluster.create_bookmark()["point"]
    with subprocess.Popen(commands[forwarder]) as process, contextlib.ExitStack() as exit_stack:
        exit_stack.callback(process.kill)
        wait_for_listener(socket_path)
        exit_stack.enter_context(connect_nbd(uri)).pwrite(OLD_BLOCK, 0)
        restart_splitter(cluster)
        with pytest.raises(CommandError, match="lost its connection"):
            roll_back(cluster, point)
        cluster.fail_over(at=point)
        cluster.run_admin_command("failback", "group0", yes=True)
        assert_write_is_refused(uri)
        confirm_stopped_clients(uri)
        with connect_nbd(uri) as handle:
            handle.pwrite(NEW_BLOCK, 0)


def test_end_of_an_unknown_forwarder_does_not_end_its_client(cluster, scratch_directory):
    server_path, socket_path = get_production_uri(cluster).partition("socket=")[2], scratch_directory / "relay.sock"
    point = cluster.create_bookmark()["point"]
    command = [sys.executable, "-c", FORKING_FORWARDER_PROGRAM, socket_path, server_path]
    with subprocess.Popen(command) as process, contextlib.ExitStack() as exit_stack:
        exit_stack.callback(process.kill)
        wait_for_listener(socket_path)
        exit_stack.enter_context(connect_nbd(f"nbd+unix:///host0-vol0?socket={socket_path}")).pwrite(OLD_BLOCK, 0)
        process.kill()
        process.wait()
        restart_splitter(cluster)
        with pytest.raises(CommandError, match="lost its connection"):
            roll_back(cluster, point)


def test_exit_of_the_connecting_process_does_not_end_its_daemon(cluster):
    uri, point = get_production_uri(cluster), cluster.create_bookmark()["point"]
    with start_child_client(uri) as client:
        assert client.execute_statement("import os; os.fork() and os._exit(0)") == "ok"
        assert client.write_block(OLD_BLOCK) == "ok"
        restart_splitter(cluster)
        with pytest.raises(CommandError, match="lost its connection"):
            roll_back(cluster, point)


def test_daemon_cannot_write_its_cache_after_a_failback(cluster):
    uri = get_production_uri(cluster)
    with start_child_client(uri) as client:
        assert client.execute_statement("import os; os.fork() and os._exit(0)") == "ok"
        restart_splitter(cluster)
        cluster.fail_over()
        fail_back(cluster)
        client.replace_connection(uri)
        assert client.write_block(OLD_BLOCK) == "EPERM"
        wait_for_reason(cluster, "host0-vol0@forget_clients=1")
    confirm_stopped_clients(uri)
    cluster.wait_for_group_status(health="ok")


@pytest.mark.parametrize("workflow", ["rollback", "failback"])
def test_killed_clients_restart_freely_and_need_one_confirmation_at_a_restore(cluster, workflow):
    uri, point = get_production_uri(cluster), cluster.create_bookmark()["point"]
    for index in range(12):
        with start_child_client(uri):
            if index == 5:
                restart_splitter(cluster)
    if workflow == "rollback":
        with pytest.raises(CommandError, match="--forget-clients"):
            roll_back(cluster, point)
        roll_back(cluster, point, forget_clients=True)
    else:
        cluster.fail_over()
        fail_back(cluster, forget_clients=True)
    with start_child_client(uri) as client:
        assert client.write_block(NEW_BLOCK) == "ok"


@pytest.mark.parametrize("is_daemon", [False, True])
def test_client_that_detaches_after_a_refused_write_makes_others_stale_only_as_a_daemon(cluster, is_daemon):
    uri = get_production_uri(cluster)
    with start_child_client(uri) as client:
        if is_daemon:
            assert client.execute_statement("import os; os.fork() and os._exit(0)") == "ok"
        cluster.fail_over()
        wait_until(lambda: client.write_block(OLD_BLOCK) == "EPERM", "the fence")
        assert client.execute_statement("handle.shutdown()") == "ok"
    assert ("read-only" in str(fail_back(cluster).get("warnings"))) == is_daemon
    with pytest.raises(nbd.Error) if is_daemon else contextlib.nullcontext():
        write_export(uri, NEW_BLOCK)


@pytest.mark.parametrize("forgets_clients", [False, True])
def test_client_that_is_connected_during_a_failback_affects_others_until_it_detaches(cluster, forgets_clients):
    uri = get_production_uri(cluster)
    with start_child_client(uri) as client:
        cluster.fail_over()
        result = fail_back(cluster, **({"forget_clients": True} if forgets_clients else {}))
        assert ("read-only" in str(result.get("warnings"))) != forgets_clients
        with contextlib.nullcontext() if forgets_clients else pytest.raises(nbd.Error):
            write_export(uri, NEW_BLOCK)
        assert client.execute_statement("handle.shutdown()") == "ok"
        write_export(uri, NEW_BLOCK)
        client.replace_connection(uri)
        assert client.write_block(OLD_BLOCK) == "EPERM"


def test_plan_and_result_of_a_failback_name_the_volumes_that_stay_read_only(cluster):
    with start_child_client(get_production_uri(cluster)):
        pass
    cluster.fail_over()
    for options in [{"dry_run": True}, {"dry_run": True, "forget_clients": True}, {}]:
        warnings = str(fail_back(cluster, **options).get("warnings"))
        assert bool(re.search("read-only.*process python.* on host0-vol0", warnings)) != ("forget_clients" in options)


def test_killed_client_with_the_generation_needs_no_confirmation(cluster):
    uri, point = get_production_uri(cluster), cluster.create_bookmark()["point"]
    with start_child_client(add_export_parameters(uri, f"@generation={read_restore_generation(uri)}")):
        pass
    roll_back(cluster, point)
    with start_child_client(uri) as client:
        assert client.write_block(NEW_BLOCK) == "ok"


@pytest.mark.parametrize("site", ["source", "recovery"])
def test_delayed_write_of_a_tcp_connection_does_not_follow_a_later_connection(
    cluster, start_on_tcp, scratch_directory, site
):
    """The server cannot tell the late writes of this test from those that a network has delayed."""
    if site == "source":
        uri = start_on_tcp("host0")[1] + "host0-vol0"
    else:
        export_name = urlsplit(cluster.fail_over()["volumes"][0]["nbd_uri"]).path[1:]
        uri = start_on_tcp("recovery1")[1] + export_name
    with connect_nbd(uri) as writer, connect_nbd(uri) as reader:
        writer.pwrite(OLD_BLOCK, 0)
        with connect_nbd(uri) as current:
            current.pwrite(NEW_BLOCK, 0)
            assert reader.pread(4096, 0) == NEW_BLOCK
            for earlier in [writer, reader]:
                with pytest.raises(nbd.Error):
                    earlier.pwrite(OLD_BLOCK, 0)
            assert current.pread(4096, 0) == NEW_BLOCK
    parallel_uri = uri + "@attachment=7@sequence=1"
    with connect_nbd(parallel_uri) as first, connect_nbd(parallel_uri) as second:
        for handle in [first, second, first]:
            handle.pwrite(OLD_BLOCK, 0)
    source_path = scratch_directory / "source.raw"
    source_path.write_bytes(NEW_BLOCK * 4096)
    run_command("nbdcopy", "--connections=4", source_path, uri)
    run_command("qemu-img", "compare", "-f", "raw", "-F", "raw", source_path, uri)


@pytest.mark.parametrize("has_lost_page_cache", [False, True])
def test_remote_client_cannot_flush_writes_that_a_power_loss_may_have_taken(cluster, start_on_tcp, has_lost_page_cache):
    splitter, server_uri = start_on_tcp("host0")
    uri = server_uri + "host0-vol0"
    generation = read_restore_generation(uri)
    with connect_nbd(uri) as handle:
        handle.pwrite(OLD_BLOCK, 0)
        if has_lost_page_cache:
            cut_power(cluster, splitter)
        splitter.kill()
        splitter.wait()
    start_on_tcp("host0")
    assert (read_restore_generation(uri) != generation) == has_lost_page_cache
    with connect_nbd(uri) as handle:
        with pytest.raises(nbd.Error, match="not permitted") if has_lost_page_cache else contextlib.nullcontext():
            handle.flush()


def copy_disk(volume_path, source_directory, target_directory):
    target_directory.mkdir(exist_ok=True)
    names = [volume_path.name, volume_path.name + ".tidemark"]
    run_command("cp", "--archive", *[source_directory / name for name in names], target_directory)


def install_old_disk(cluster, scratch_directory, mode):
    """Stops host0, cuts the link, and replaces the volume's disk. Returns a function that returns the current one."""
    uri, volume_path = get_production_uri(cluster), Path(cluster.get_volumes()[0]["path"])
    for name, block in [("old", OLD_BLOCK), ("current", NEW_BLOCK)]:
        with connect_nbd(uri) as handle:
            handle.pwrite(block, 0, nbd.CMD_FLAG_FUA)
        cluster.create_bookmark()
        # A synchronous volume that was killed would wait for its repair, and not serve the old disk.
        is_clean = (mode, name) == ("sync", "old")
        cluster.kill_nodes("host0", signal_number=signal.SIGTERM if is_clean else signal.SIGKILL)
        copy_disk(volume_path, volume_path.parent, scratch_directory / name)
        if name == "old":
            cluster.start_nodes("host0")
    cluster.set_link(down=True)
    Path(f"{volume_path}.tidemark.writes").unlink()
    shutil.rmtree(cluster.directory / "run" / "host0")
    copy_disk(volume_path, scratch_directory / "old", volume_path.parent)

    def install_current_disk():
        copy_disk(volume_path, scratch_directory / "current", volume_path.parent)
        cluster.set_link(up=True)

    return install_current_disk


def assert_client_of_old_disk_is_refused(uri, versioned_uri):
    with pytest.raises(nbd.Error, match="policy"), connect_nbd(versioned_uri):
        pass
    assert_write_is_refused(uri)
    with connect_nbd(uri) as handle:
        assert handle.pread(4096, 0) == NEW_BLOCK


@pytest.mark.parametrize("mode", ["async", "sync"])
def test_client_of_an_old_disk_cannot_write_to_the_returned_one(start_cluster, scratch_directory, mode):
    cluster = start_cluster(hosts=1, volumes_per_host=1, mode=mode)
    uri = get_production_uri(cluster)
    install_current_disk = install_old_disk(cluster, scratch_directory, mode)
    cluster.start_nodes("host0")
    versioned_uri = add_export_parameters(uri, f"@generation={read_restore_generation(uri)}")
    with connect_nbd(versioned_uri) as handle:
        assert handle.pread(4096, 0) == OLD_BLOCK
        cluster.kill_nodes("host0")
    install_current_disk()
    cluster.start_nodes("host0")
    assert_client_of_old_disk_is_refused(uri, versioned_uri)


@pytest.mark.parametrize("mode", ["async", "sync"])
def test_remote_client_of_an_old_disk_cannot_write_to_the_returned_one_after_a_reboot(
    cluster, start_on_tcp, scratch_directory, mode
):
    if mode == "sync":
        enter_sync_mode(cluster)
    install_current_disk = install_old_disk(cluster, scratch_directory, mode)
    splitter, server_uri = start_on_tcp("host0")
    uri = server_uri + "host0-vol0"
    versioned_uri = f"{uri}@generation={read_restore_generation(uri)}"
    with connect_nbd(versioned_uri) as handle:
        assert handle.pread(4096, 0) == OLD_BLOCK
        cut_power(cluster, splitter)
    install_current_disk()
    splitter, _ = start_on_tcp("host0")
    generation = read_restore_generation(uri)
    reboot_host(cluster, splitter)
    start_on_tcp("host0")
    assert read_restore_generation(uri) == generation
    assert_client_of_old_disk_is_refused(uri, versioned_uri)
    confirm_stopped_clients(uri)
    with connect_nbd(uri) as handle:
        handle.pwrite(NEW_BLOCK, 0)


def test_remote_client_of_a_snapshot_of_the_host_cannot_write_to_the_returned_host(
    cluster, start_on_tcp, scratch_directory
):
    install_current_disk = install_old_disk(cluster, scratch_directory, "async")
    data_directory = cluster.get_node("host0")["data_directory"]
    shutil.copytree(data_directory, scratch_directory / "data")
    splitter, server_uri = start_on_tcp("host0")
    with connect_nbd(server_uri + "host0-vol0") as handle:
        assert handle.pread(4096, 0) == OLD_BLOCK
        cut_power(cluster, splitter)
    install_current_disk()
    shutil.rmtree(data_directory)
    shutil.copytree(scratch_directory / "data", data_directory)
    start_on_tcp("host0")
    assert_write_is_refused(server_uri + "host0-vol0")


def test_remote_client_continues_through_reboots_on_one_disk(cluster, start_on_tcp):
    """Some boots serve only a local client, or none, and data_directory loses its record once."""
    config_path = Path(cluster.get_node("host0")["config"])
    local_uri, local_config = get_production_uri(cluster), config_path.read_text()
    generation = read_restore_generation(local_uri)
    for step in ["remote", "local", "local", "none", "remote", "lost_record", "remote"]:
        if step == "local":
            config_path.write_text(local_config)
            cluster.start_nodes("host0")
            with connect_nbd(local_uri) as handle:
                handle.pwrite(NEW_BLOCK, 0)
            cluster.stop_nodes("host0")
            shutil.rmtree(cluster.directory / "run" / "host0")
            continue
        splitter, server_uri = start_on_tcp("host0")
        assert read_restore_generation(server_uri + "host0-vol0") == generation
        if step == "remote":
            handle = nbd.NBD()
            handle.connect_uri(server_uri + "host0-vol0")
            handle.pwrite(NEW_BLOCK, 0)
        reboot_host(cluster, splitter)
        if step == "lost_record":
            shutil.rmtree(Path(cluster.get_node("host0")["data_directory"], "remote-clients"))


def test_client_is_stale_after_a_failback_onto_a_disk_without_its_state_file(cluster):
    uri, volume_path = get_production_uri(cluster), Path(cluster.get_volumes()[0]["path"])
    with start_child_client(uri) as client:
        cluster.create_bookmark()
        cluster.kill_nodes("host0")
        for path in volume_path.parent.glob(volume_path.name + "*"):
            path.unlink()
        cluster.fail_over()
        cluster.start_nodes("host0")
        cluster.run_admin_command("failback", "group0", yes=True)
        client.replace_connection(uri)
        assert client.write_block(OLD_BLOCK) == "EPERM"


def test_client_whose_waiting_write_a_failover_refuses_is_stale_after_the_failback(start_cluster):
    cluster = start_cluster(hosts=1, volumes_per_host=1, mode="sync")
    uri, volume_path = get_production_uri(cluster), Path(cluster.get_volumes()[0]["path"])
    with start_child_client(uri) as client, ThreadPoolExecutor() as executor:
        cluster.set_link(down=True)
        write = executor.submit(client.write_block, NEW_BLOCK)
        wait_until(lambda: volume_path.read_bytes().startswith(NEW_BLOCK), "the local write")
        cluster.fail_over()
        cluster.set_link(up=True)
        assert write.result() == "EPERM"
        assert client.execute_statement("handle.shutdown()") == "ok"
        cluster.run_admin_command("failback", "group0", yes=True)
        client.replace_connection(uri)
        assert client.write_block(NEW_BLOCK) == "EPERM"


@pytest.mark.parametrize("statement", ["handle.pread(4096, 0)", "handle.pwrite(bytes(4096), 0)"])
def test_client_that_detaches_from_a_refused_disk_is_stale_after_its_acceptance(cluster, statement):
    (volume,) = cluster.get_volumes()
    uri = volume["nbd_uri"]
    with connect_nbd(uri) as handle:
        for index in range(200):
            handle.pwrite(NEW_BLOCK, index * 4096)
    cluster.create_bookmark()
    cluster.stop_nodes("host0")
    with open(volume["path"], "r+b") as file:
        os.pwrite(file.fileno(), OLD_BLOCK, 37 * 4096)
    cluster.set_link(down=True)
    cluster.start_nodes("host0")
    with start_child_client(uri) as client:
        cluster.set_link(up=True)
        wait_until(lambda: "volume_refused" in cluster.read_log("host0"), "the refusal")
        assert client.execute_statement(statement) == "EIO"
        assert client.execute_statement("handle.shutdown()") == "ok"
        cluster.run_admin_command("volume", "accept", "group0", volume["name"], keep="recovery", yes=True)
        client.replace_connection(uri)
        assert client.write_block(OLD_BLOCK) == "EPERM"


def test_attachment_that_detaches_while_its_earlier_write_waits_allows_a_rollback(start_cluster):
    cluster = start_cluster(hosts=1, volumes_per_host=1, mode="sync")
    uri, volume_path = get_production_uri(cluster), Path(cluster.get_volumes()[0]["path"])
    point, parameters = cluster.create_bookmark()["point"], f"@generation={read_restore_generation(uri)}@attachment=7"
    with start_child_client(add_export_parameters(uri, f"{parameters}@sequence=1")) as client:
        cluster.set_link(down=True)
        write = f"handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray({NEW_BLOCK!r})), 0)"
        assert client.execute_statement(write) == "ok"
        wait_until(lambda: volume_path.read_bytes().startswith(NEW_BLOCK), "the local write")
        client.replace_connection(add_export_parameters(uri, f"{parameters}@sequence=2"))
        assert client.execute_statement("handle.shutdown()") == "ok"
        cluster.set_link(up=True)
        wait_until(lambda: roll_back(cluster, point), "the rollback", 30)


def test_exit_of_many_lost_processes_with_the_generation_ends_the_refusal_of_a_rollback(cluster):
    uri, point = get_production_uri(cluster), cluster.create_bookmark()["point"]
    uri = add_export_parameters(uri, f"@generation={read_restore_generation(uri)}")
    with contextlib.ExitStack() as last_client:
        with contextlib.ExitStack() as other_clients:
            for exit_stack in [other_clients] * 10 + [last_client]:
                exit_stack.enter_context(start_child_client(uri))
            restart_splitter(cluster)
        with pytest.raises(CommandError, match="lost its connection"):
            roll_back(cluster, point)
    roll_back(cluster, point)


def test_half_closed_reader_that_stalls_does_not_block_a_later_writer(cluster):
    uri = get_production_uri(cluster)
    reader = nbd.NBD()
    reader.connect_uri(uri)
    with socket.fromfd(reader.aio_get_fd(), socket.AF_UNIX, socket.SOCK_STREAM) as connection:
        connection.sendall(struct.pack(">IHHQQI", 0x25609513, 0, 0, 0, 0, 16 << 20) * 8)
        connection.shutdown(socket.SHUT_WR)
        with connect_nbd(uri) as writer:
            writer.pwrite(NEW_BLOCK, 0)


def test_block_status_hides_a_trim_that_cannot_be_acknowledged(start_cluster):
    cluster = start_cluster(hosts=1, volumes_per_host=1, mode="sync")
    uri, volume_path = get_production_uri(cluster), Path(cluster.get_volumes()[0]["path"])
    with connect_nbd(uri) as handle:
        handle.pwrite(OLD_BLOCK * 256, 0)
        cluster.set_link(down=True)
        handle.aio_trim(1 << 20, 0)
        wait_until(lambda: volume_path.read_bytes().startswith(bytes(4096)), "the local trim")
        first_extent = json.loads(run_command("nbdinfo", "--map", "--json", uri))[0]
        cluster.set_link(up=True)
    assert first_extent["description"] == "data"


def reboot_host(cluster, splitter):
    splitter.terminate()
    splitter.wait()
    shutil.rmtree(cluster.directory / "run" / "host0")


def cut_power(cluster, splitter):
    splitter.kill()
    splitter.wait()
    Path(cluster.get_volumes()[0]["path"] + ".tidemark.writes").unlink()
    shutil.rmtree(cluster.directory / "run" / "host0")


@pytest.mark.parametrize("cause", ["synchronous_mode", "clean_restart"])
def test_power_loss_that_takes_no_remote_write_keeps_tcp_clients(cluster, start_on_tcp, cause):
    if cause == "synchronous_mode":
        enter_sync_mode(cluster)
    splitter, server_uri = start_on_tcp("host0")
    with connect_nbd(server_uri + "host0-vol0") as handle:
        handle.pread(4096, 0)
        if cause == "clean_restart":
            splitter.terminate()
            splitter.wait()
            splitter, _ = start_on_tcp("host0")
        cut_power(cluster, splitter)
    start_on_tcp("host0")
    with connect_nbd(server_uri + "host0-vol0") as handle:
        handle.pwrite(NEW_BLOCK, 0)


def test_stale_tcp_client_and_its_confirmation_leave_a_current_one_connected(cluster, start_on_tcp):
    uri = start_on_tcp("host0")[1] + "host0-vol0"
    with connect_nbd(uri) as handle:
        handle.pwrite(OLD_BLOCK, 0)
        cluster.fail_over()
        cluster.run_admin_command("failback", "group0", yes=True)
    with connect_nbd(f"{uri}@generation={read_restore_generation(uri)}") as current:
        current.pwrite(NEW_BLOCK, 0)
        assert_write_is_refused(uri)
        current.pwrite(NEW_BLOCK, 0)
        confirm_stopped_clients(uri)
        with connect_nbd(uri) as handle:
            handle.pwrite(NEW_BLOCK, 0)


def test_client_that_was_lost_before_the_protection_is_stale_after_a_failback(cluster):
    uri = get_production_uri(cluster)
    cluster.run_admin_command("group", "delete", "group0", yes=True)
    wait_until(lambda: "volume_released" in cluster.read_log("host0"), "the end of the group")
    with start_child_client(uri) as client:
        cluster.stop_nodes("host0")
        cluster.start_nodes("host0")
        wait_until(lambda: cluster.run_admin_command("group", "create", "group0", "host0"), "the new group")
        cluster.wait_for_group_status(state="replicating")
        cluster.create_bookmark()
        cluster.fail_over()
        cluster.run_admin_command("failback", "group0", yes=True)
        client.replace_connection(uri)
        assert client.write_block(OLD_BLOCK) == "EPERM"


@pytest.mark.parametrize("ending", ["detach", "clean_restart"])
def test_power_loss_keeps_tcp_clients_whose_writes_were_synced_before_the_protection(cluster, start_on_tcp, ending):
    cluster.run_admin_command("group", "delete", "group0", yes=True)
    wait_until(lambda: "volume_released" in cluster.read_log("host0"), "the end of the group")
    splitter, server_uri = start_on_tcp("host0")
    uri = server_uri + "host0-vol0"
    with connect_nbd(uri) as handle:
        handle.pwrite(OLD_BLOCK, 0)
        splitter.send_signal(signal.SIGKILL if ending == "detach" else signal.SIGTERM)
        splitter.wait()
    splitter, _ = start_on_tcp("host0")
    if ending == "detach":
        with connect_nbd(uri) as handle:
            handle.pwrite(OLD_BLOCK, 0)
    wait_until(lambda: cluster.run_admin_command("group", "create", "group0", "host0"), "the new group")
    cluster.wait_for_group_status(state="replicating")
    cluster.create_bookmark()
    cut_power(cluster, splitter)
    start_on_tcp("host0")
    with connect_nbd(uri) as handle:
        handle.pwrite(NEW_BLOCK, 0)


def test_read_of_a_stale_client_waits_for_the_synchronous_repair(start_cluster):
    cluster = start_cluster(hosts=1, volumes_per_host=1, mode="sync")
    uri, volume_path = get_production_uri(cluster), Path(cluster.get_volumes()[0]["path"])
    with start_child_client(uri) as stale_client, ThreadPoolExecutor() as executor:
        cluster.fail_over()
        cluster.run_admin_command("failback", "group0", yes=True)
        with connect_nbd(add_export_parameters(uri, f"@generation={read_restore_generation(uri)}")) as writer:
            writer.pwrite(OLD_BLOCK, 0)
            cluster.kill_nodes("link")
            writer.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(NEW_BLOCK)), 0)
            wait_until(lambda: volume_path.read_bytes().startswith(NEW_BLOCK), "the local write")
            cluster.kill_nodes("host0")
        cluster.start_nodes("host0")
        stale_client.replace_connection(uri)
        read = executor.submit(stale_client.execute_statement, "block = handle.pread(4096, 0)")
        concurrent.futures.wait([read], timeout=1)
        cluster.start_nodes("link")
        assert read.result() == "ok"
        with connect_nbd(uri) as handle:
            assert stale_client.execute_statement(f"assert block == {bytes(handle.pread(4096, 0))!r}") == "ok"
