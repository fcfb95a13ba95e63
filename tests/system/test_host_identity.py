"""A stream has one writer: a renamed, cloned or wrongly certified host neither takes one over nor leaves protection."""

import contextlib
import os
import re
import shutil
import signal
import subprocess
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import nbd
import pytest

from harness import CommandError, connect_nbd, get_binary_path, run_command, wait_until
from harness.https import get_credentials_directory, issue_certificate
from harness.production_storage import get_config_path, protect_volume, wait_for_reason
from test_source_etcd_loss import replace_etcd

VOLUME = "host0-vol0"
BLOCK_BYTES = 4096
OTHER_MACHINE_ID = "other-machine"


def write_block(nbd_uri, offset=0):
    block = os.urandom(BLOCK_BYTES)
    with connect_nbd(nbd_uri) as handle:
        handle.pwrite(block, offset, nbd.CMD_FLAG_FUA)
    return block


@contextlib.contextmanager
def run_splitter(config_path, nbd_uri=None):
    with subprocess.Popen([get_binary_path("tidemark"), "splitter", "--config", config_path]) as process:
        try:
            if nbd_uri:
                wait_until(lambda: run_command("nbdinfo", "--list", nbd_uri), "the splitter's socket")
            yield process
        finally:
            process.kill()


def clone_host(cluster, directory, is_exact=True):
    """Copies the configuration, volumes and state files of host0. Returns the first, and the URI of VOLUME."""

    def relocate(text):
        for name in ["data", "run", "volumes"]:
            (directory / name).mkdir(parents=True, exist_ok=True)
            text = text.replace(f"{cluster.directory}/{name}/", f"{directory}/{name}/")
        return text

    config_path = directory / "splitter.toml"
    config = relocate(Path(cluster.get_node("host0")["config"]).read_text())
    config_path.write_text(config if is_exact else f'machine_id = "{OTHER_MACHINE_ID}"\n{config}')
    cluster.suspend_nodes("host0")
    for path in (cluster.directory / "volumes").glob("host0-*"):
        if path.suffix != ".writes":  # It is valid only within one boot.
            shutil.copy2(path, directory / "volumes")
    cluster.resume_nodes("host0")
    return config_path, relocate(cluster.get_volumes(name=VOLUME)[0]["nbd_uri"])


def wait_for_duplicate_reason(cluster):
    def list_reasons():
        return [reason for reason in cluster.get_group_status()["reasons"] if "two splitters" in reason]

    return wait_until(list_reasons, "a reason that names the second splitter", 30)[0]


def test_renamed_host_is_refused_until_its_volume_is_moved(start_cluster):
    cluster = start_cluster(mode="sync", volumes_per_host=1)
    (volume,) = cluster.get_volumes(name=VOLUME)
    block = write_block(volume["nbd_uri"])
    cluster.stop_nodes("host0")
    issue_certificate(cluster, "splitter", "renamed")
    config_path = Path(cluster.get_node("host0")["config"])
    config = config_path.read_text().replace('name = "host0"', 'name = "renamed"')
    config_path.write_text(config.replace("/host0.crt", "/renamed.crt").replace("/host0.key", "/renamed.key"))
    with contextlib.suppress(CommandError):
        cluster.start_nodes("host0")
    wait_until(lambda: "under host=host0, but this is host=renamed" in cluster.read_log("host0"), "the refusal", 20)
    with pytest.raises(nbd.Error):
        write_block(volume["nbd_uri"])
    cluster.kill_nodes(*cluster.get_node_names(name="host0", running=True))

    cluster.run_admin_command("volume", "remove", "group0", VOLUME, yes=True)
    os.remove(volume["path"] + ".tidemark")
    with run_splitter(config_path, volume["nbd_uri"]):
        wait_until(lambda: cluster.run_admin_command("volume", "add", "group0", "renamed"), "the new host")
        assert cluster.hash_new_point() == cluster.hash_production()
        with connect_nbd(volume["nbd_uri"]) as handle:
            assert handle.pread(BLOCK_BYTES, 0) == block


def test_reload_keeps_the_certificate_if_the_new_one_has_another_name(start_cluster):
    cluster = start_cluster(mode="sync", appliances=1, journal_copies=1)
    directory = get_credentials_directory(cluster)
    for suffix in ["crt", "key"]:
        shutil.copy(directory / f"host1.{suffix}", directory / f"host0.{suffix}")
    cluster.signal_nodes(signal.SIGHUP, "host0")
    wait_until(lambda: "certificate_reload" in cluster.read_log("host0"), "the reload")
    assert 'is the certificate of splitter "host1", but this is splitter "host0"' in cluster.read_log("host0")

    cluster.stop_nodes("source0")
    cluster.start_nodes("source0")
    cluster.run_load(count=100)
    cluster.check_point(cluster.create_bookmark()["point"], all_acknowledged=True)


@pytest.mark.parametrize("is_outdated", [False, True])
def test_clone_of_a_running_host_is_refused(cluster, scratch_directory, is_outdated):
    production_uri = cluster.get_volumes(name=VOLUME)[0]["nbd_uri"]
    config_path, clone_uri = clone_host(cluster, scratch_directory / "clone")
    if is_outdated:
        cluster.stop_nodes("host0")
        cluster.start_nodes("host0")
        write_block(production_uri)
    cluster.create_bookmark()
    attachment_count = cluster.read_log("host0").count("group_attached")

    with run_splitter(config_path, clone_uri):
        assert wait_for_duplicate_reason(cluster).count("address=") == 2
        assert cluster.get_group_status()["health"] != "ok"
        with pytest.raises(nbd.Error):
            write_block(clone_uri)
        write_block(production_uri)
        assert cluster.hash_new_point() == cluster.hash_production()
        assert cluster.read_log("host0").count("group_attached") == attachment_count

        # The clone does not take over while the host restarts.
        cluster.stop_nodes("host0")
        cluster.create_bookmark()
        cluster.start_nodes("host0")
        write_block(production_uri)
        assert cluster.hash_new_point() == cluster.hash_production()
    cluster.wait_for_group_status(health="ok")


def test_failback_restores_only_the_first_of_two_machines(start_cluster, scratch_directory):
    cluster = start_cluster(volumes_per_host=1)
    (volume,) = cluster.get_volumes(name=VOLUME)
    config_path, replacement_uri = clone_host(cluster, scratch_directory / "clone")
    cluster.set_link(down=True)
    unreplicated_block = write_block(volume["nbd_uri"])
    cluster.kill_nodes("host0", "link")
    cluster.start_nodes("link")
    cluster.set_link(up=True)
    served_volumes = cluster.fail_over()["volumes"]
    served_block = write_block(next(entry["nbd_uri"] for entry in served_volumes if entry["name"] == VOLUME))

    with run_splitter(config_path, replacement_uri):
        wait_until(lambda: cluster.get_group_status()["hosts"][0]["presence"] == "attached", "the replacement")
        with contextlib.suppress(CommandError):
            cluster.start_nodes("host0")
        wait_for_duplicate_reason(cluster)
        cluster.run_admin_command("failback", "group0", yes=True)
        with connect_nbd(replacement_uri) as handle:
            assert handle.pread(BLOCK_BYTES, 0) == served_block
    assert Path(volume["path"]).read_bytes()[:BLOCK_BYTES] == unreplicated_block


def test_refused_clone_takes_no_other_group(start_cluster, scratch_directory):
    cluster = start_cluster(hosts=1, volumes_per_host=2, appliances=1, volume_size="1MiB", rtt="2ms")
    cluster.run_admin_command("volume", "remove", "group0", VOLUME, yes=True)
    wait_until(lambda: "volume_released" in cluster.read_log("host0"), "the release")
    production_uri = cluster.get_volumes(name=VOLUME)[0]["nbd_uri"]
    config_path, clone_uri = clone_host(cluster, scratch_directory / "clone")
    block = write_block(production_uri)
    with run_splitter(config_path, clone_uri):
        wait_for_duplicate_reason(cluster)
        # The clone is the first to ask the new group.
        cluster.suspend_nodes("host0")
        try:
            cluster.run_admin_command("group", "create", "other", f"host0:{VOLUME}", journal_copies=1)
            wait_for_reason(cluster, "two splitters", "other")
        finally:
            cluster.resume_nodes("host0")
        write_block(production_uri, BLOCK_BYTES)
        wait_until(lambda: cluster.get_group_status("other")["state"] == "replicating", "the initial copy")
        with cluster.open_image(cluster.create_bookmark(group="other")["point"], group="other") as image:
            with connect_nbd(image["volumes"][0]["nbd_uri"]) as handle:
                assert handle.pread(BLOCK_BYTES, 0) == block


def test_silent_host_takes_its_group_back_from_an_outdated_clone(small_cluster, scratch_directory):
    production_uri = small_cluster.get_volumes()[0]["nbd_uri"]
    config_path, _ = clone_host(small_cluster, scratch_directory / "clone")
    small_cluster.stop_nodes("host0")
    small_cluster.start_nodes("host0")
    write_block(production_uri)
    small_cluster.create_bookmark()
    small_cluster.suspend_nodes("host0")
    with run_splitter(config_path):
        try:
            wait_for_reason(small_cluster, "older than the recovery copy")
        finally:
            small_cluster.resume_nodes("host0")
        wait_for_duplicate_reason(small_cluster)
        write_block(production_uri)
        assert small_cluster.hash_new_point() == small_cluster.hash_production()


def test_current_clone_does_not_replace_a_silent_host(small_cluster, scratch_directory):
    small_cluster.create_bookmark()
    config_path, clone_uri = clone_host(small_cluster, scratch_directory / "clone", is_exact=False)
    small_cluster.suspend_nodes("host0")
    try:
        with run_splitter(config_path, clone_uri), ThreadPoolExecutor() as executor:
            clone_write = executor.submit(write_block, clone_uri)
            try:
                wait_for_reason(small_cluster, f"host accept host0 {OTHER_MACHINE_ID}")
            finally:
                small_cluster.resume_nodes("host0")
            wait_for_duplicate_reason(small_cluster)
            assert isinstance(clone_write.exception(), nbd.Error)
            write_block(small_cluster.get_volumes()[0]["nbd_uri"])
            assert small_cluster.hash_new_point() == small_cluster.hash_production()
    finally:
        small_cluster.resume_nodes("host0")


# Not strict: the write can precede the refusal's arrival at the host.
@pytest.mark.xfail(strict=False, raises=nbd.Error, reason="an exact clone looks like the host after a power loss")
def test_exact_clone_does_not_replace_a_silent_host(small_cluster, scratch_directory):
    small_cluster.create_bookmark()
    config_path, clone_uri = clone_host(small_cluster, scratch_directory / "clone")
    small_cluster.suspend_nodes("host0")
    try:
        with run_splitter(config_path, clone_uri):
            small_cluster.create_bookmark()
            small_cluster.resume_nodes("host0")
            wait_for_duplicate_reason(small_cluster)
            write_block(small_cluster.get_volumes()[0]["nbd_uri"])
    finally:
        small_cluster.resume_nodes("host0")


def test_clone_does_not_replace_a_stopped_host(cluster, scratch_directory):
    config_path, clone_uri = clone_host(cluster, scratch_directory / "clone", is_exact=False)
    cluster.stop_nodes("host0")
    with run_splitter(config_path, clone_uri):
        wait_for_reason(cluster, "host accept host0")
        cluster.create_bookmark()
        cluster.start_nodes("host0")
        write_block(cluster.get_volumes(name=VOLUME)[0]["nbd_uri"])
        assert cluster.hash_new_point() == cluster.hash_production()
    cluster.wait_for_group_status(health="ok")


def test_waiting_clone_does_not_get_the_name_from_an_emptied_etcd(small_cluster, scratch_directory):
    config_path, clone_uri = clone_host(small_cluster, scratch_directory / "clone", is_exact=False)
    small_cluster.stop_nodes("host0")
    with run_splitter(config_path, clone_uri):
        wait_for_reason(small_cluster, "host accept host0")
        small_cluster.kill_nodes("source0")
        replace_etcd(small_cluster)
        small_cluster.start_nodes("source0")
        wait_until(
            lambda: "host accept host0" in str(small_cluster.get_group_status(site="source")["reasons"]), "the refusal"
        )
        small_cluster.start_nodes("host0")
        write_block(small_cluster.get_volumes()[0]["nbd_uri"])
        assert small_cluster.hash_new_point() == small_cluster.hash_production()


def test_clone_that_starts_after_the_loss_of_etcd_does_not_get_the_name(small_cluster, scratch_directory):
    config_path, clone_uri = clone_host(small_cluster, scratch_directory / "clone", is_exact=False)
    small_cluster.kill_nodes("host0", "source0")
    replace_etcd(small_cluster)
    small_cluster.start_nodes("source0")
    with run_splitter(config_path, clone_uri):
        wait_until(
            lambda: "host accept host0" in str(small_cluster.get_group_status(site="source")["reasons"]), "the refusal"
        )
        small_cluster.start_nodes("host0")
        write_block(small_cluster.get_volumes()[0]["nbd_uri"])
        assert small_cluster.hash_new_point() == small_cluster.hash_production()


def test_move_to_new_hardware_needs_one_confirmation_for_all_groups(small_cluster, scratch_directory):
    cluster = small_cluster
    (scratch_directory / "extra").write_bytes(bytes(1 << 20))
    uris = [cluster.get_volumes()[0]["nbd_uri"], protect_volume(cluster, "extra", scratch_directory / "extra", "other")]
    runtime_directory = Path(tomllib.loads(get_config_path(cluster).read_text())["runtime_directory"])

    def restart_on_hardware(uuid):
        cluster.kill_nodes("host0")
        (runtime_directory / "product_uuid").write_text(uuid)
        cluster.start_nodes("host0")

    if not os.access("/sys/class/dmi/id/product_uuid", os.R_OK):
        restart_on_hardware("first")
    cluster.create_bookmark()
    restart_on_hardware("second")
    wait_for_reason(cluster, "host accept host0")
    (machine_id,) = re.findall(r"host accept host0 (\S+)`", str(cluster.get_group_status()["reasons"]))
    with pytest.raises(CommandError, match="has not asked"):
        cluster.run_admin_command("host", "accept", "host0", "mistyped")
    cluster.run_admin_command("host", "accept", "host0", machine_id)
    for _ in range(2):
        for uri in uris:
            write_block(uri)
        for group in ["group0", "other"]:
            cluster.wait_for_group_status(group, health="ok")
        restart_on_hardware("second")


@pytest.mark.parametrize("is_mounted_late", [False, True])
def test_outdated_host_does_not_take_its_group_back_from_a_restarted_replacement(
    small_cluster, scratch_directory, is_mounted_late
):
    small_cluster.create_bookmark()
    config_path, replacement_uri = clone_host(small_cluster, scratch_directory / "clone")
    small_cluster.suspend_nodes("host0")
    try:
        with run_splitter(config_path, replacement_uri):
            write_block(replacement_uri)
            small_cluster.create_bookmark()
        small_cluster.set_link(down=True)
        attachment_count = small_cluster.read_log("source0").count("host_attached")
        volume_directory = scratch_directory / "clone/volumes"
        if is_mounted_late:
            volume_directory.rename(scratch_directory / "disk")
            volume_directory.symlink_to(scratch_directory / "mount")
        with run_splitter(config_path, None if is_mounted_late else replacement_uri):
            wait_until(
                lambda: small_cluster.read_log("source0").count("host_attached") > attachment_count, "the restart"
            )
            small_cluster.resume_nodes("host0")
            wait_until(lambda: "duplicate_splitter_refused" in small_cluster.read_log("host0"), "the refusal", 30)
            if is_mounted_late:
                (scratch_directory / "disk").rename(scratch_directory / "mount")
                wait_until(lambda: run_command("nbdinfo", replacement_uri), "the volume")
            write_block(replacement_uri)
    finally:
        small_cluster.resume_nodes("host0")
