"""Administration commands and install.sh beside a change of the inventory, the history or etcd."""

import os
import shutil
import signal
import threading
import time
import tomllib

import pytest

from harness import get_binary_path, run_tidemark, wait_until
from harness.contract import expect_failure
from harness.generated_deployment import format_appliance, generate_files
from test_bisect import run_bisect
from test_kept_points import overwrite_volume, trim_past, wait_for_labels, write_small_blocks
from test_reinstallation import INVENTORY, Deployment, is_revoked

CLUSTER_OPTIONS = {"volumes_per_host": 1, "volume_size": "4MiB", "rtt": "2ms"}


@pytest.fixture
def deployment(scratch_directory):
    return Deployment(scratch_directory)


@pytest.mark.parametrize("generated_certificate", ["valid", "revoked", "deleted"])
def test_renewed_certificate_of_a_demoted_admin_is_revoked(deployment, generated_certificate):
    if generated_certificate == "revoked":
        deployment.revoke_certificate("alice")
    elif generated_certificate == "deleted":
        shutil.rmtree(deployment.output_directory / "people/alice")
    options = {"authority_dir": deployment.authority_directory, "output_dir": deployment.directory / "renewed"}
    renewed_path = run_tidemark("certificate", "issue", "admin", "alice", **options)["certificate"]
    generate_files(deployment.directory, 'viewers = ["alice"]\n' + INVENTORY.replace(', "alice"]', "]"))
    assert is_revoked(renewed_path, deployment.install_machine("s0") / "tidemark/tls/authority.crt")


def test_remedy_for_a_removed_holder_revokes_its_renewal_too(deployment):
    options = {"authority_dir": deployment.authority_directory, "output_dir": deployment.directory / "renewed"}
    renewed_path = run_tidemark("certificate", "issue", "admin", "alice", **options)["certificate"]
    shutil.rmtree(deployment.output_directory / "people/alice")
    inventory = INVENTORY.replace(', "alice"]', "]")
    (warning,) = generate_files(deployment.directory, inventory)["warnings"]
    run_tidemark(*warning.split("`")[1].split()[1:])
    assert "warnings" not in generate_files(deployment.directory, inventory)
    assert is_revoked(renewed_path, deployment.install_machine("s0") / "tidemark/tls/authority.crt")


def test_revoking_an_attacher_leaves_the_splitter_of_its_name(deployment):
    options = {"authority_dir": deployment.authority_directory}
    attacher = run_tidemark(
        "certificate", "issue", "attacher", "db1", group="db", output_dir=deployment.directory / "attacher", **options
    )
    run_tidemark("certificate", "revoke", attacher["certificate"], **options)
    authority_path = deployment.authority_directory / "authority.crt"
    assert is_revoked(attacher["certificate"], authority_path)
    assert not is_revoked(deployment.output_directory / "machines/db1/tls/db1.crt", authority_path)


def test_generation_keeps_a_splitter_that_has_a_clients_name(deployment):
    options = {"authority_dir": deployment.authority_directory, "output_dir": deployment.directory / "splitter"}
    path = run_tidemark("certificate", "issue", "splitter", "alice", **options)["certificate"]
    assert "splitter alice is not in the inventory" in generate_files(deployment.directory, INVENTORY)["warnings"][0]
    assert not is_revoked(path, deployment.authority_directory / "authority.crt")


def test_remedy_for_a_repurposed_machine_revokes_its_unrecorded_splitter(deployment):
    path = deployment.output_directory / "machines/db1/tls/db1.crt"
    splitter_path = shutil.copy(path, deployment.directory / "splitter.crt")
    shutil.rmtree(deployment.authority_directory / "issued")  # Version 0.4.0 kept no record.
    inventory = INVENTORY.replace('"db1"', '"db2"') + '[[attacher]]\nname = "db1"\ngroups = ["db"]\n'
    (warning,) = generate_files(deployment.directory, inventory)["warnings"]
    run_tidemark(*warning.split("`")[1].split()[1:])
    authority_path = deployment.authority_directory / "authority.crt"
    assert is_revoked(splitter_path, authority_path) and not is_revoked(path, authority_path)


def test_drain_warns_if_no_appliance_can_take_the_copies(start_cluster):
    cluster = start_cluster(hosts=1, **CLUSTER_OPTIONS)
    assert "groups=group0" in cluster.run_admin_command("appliance", "drain", "recovery0")["warnings"][0]
    assert "warnings" not in cluster.run_admin_command("appliance", "drain", "recovery0", undo=True)
    cluster.run_admin_command("group", "update", "group0", journal_copies=1)
    assert "warnings" not in cluster.run_admin_command("appliance", "drain", "recovery0")
    wait_until(lambda: cluster.run_admin_command("appliance", "list")["appliances"][0]["copy_count"] == 0, "the drain")


def start_cluster_with_rebuilt_recovery_site(start_cluster):
    cluster = start_cluster(hosts=1, **CLUSTER_OPTIONS)
    names = cluster.get_node_names(site="recovery")
    cluster.kill_nodes(*names)
    for name in names:
        cluster.replace_data_directory(name)
    cluster.start_nodes(*names)
    wait_until(lambda: "`group delete`" in str(cluster.run_admin_command("group", "list")), "the reason")
    return cluster


def test_volume_of_a_group_that_a_rebuilt_site_lacks_joins_no_other_group(start_cluster):
    cluster = start_cluster_with_rebuilt_recovery_site(start_cluster)
    arguments = ["group", "create", "other", "host0"]
    assert "only the source site has" in expect_failure(1, cluster.run_admin_command, *arguments)


def test_group_is_not_deleted_before_the_source_site_has_replaced_its_predecessor(start_cluster):
    cluster = start_cluster_with_rebuilt_recovery_site(start_cluster)
    cluster.set_link(rtt="500ms")
    wait_until(lambda: cluster.run_admin_command("group", "create", "group0", "host0"), "the creation")
    cluster.run_admin_command("group", "delete", "group0", yes=True)
    cluster.set_link(rtt="2ms")
    cluster.run_admin_command("group", "create", "other", "host0")
    cluster.create_bookmark(group="other")


@pytest.mark.parametrize("awaits_point", [True, False])
def test_group_that_a_rebuilt_site_lacks_is_deleted_as_its_reason_says(start_cluster, awaits_point):
    cluster = start_cluster_with_rebuilt_recovery_site(start_cluster)
    wait_until(lambda: cluster.run_admin_command("group", "create", "group0", "host0"), "the creation")
    if awaits_point:
        wait_until(cluster.create_bookmark, "a point of the replacement")
    cluster.run_admin_command("group", "delete", "group0", yes=True)
    wait_until(lambda: not cluster.run_admin_command("group", "list")["groups"], "the deletion")
    cluster.run_admin_command("group", "create", "other", "host0")
    cluster.run_admin_command("bookmark", "create", "other", "first", timeout="120s")


def test_volume_that_is_renamed_in_the_inventory_is_installed_once(deployment):
    deployment.install_machine("db1")
    generate_files(deployment.directory, INVENTORY.replace('name = "data"', 'name = "orders"'))
    config_path = deployment.install_machine("db1") / "tidemark/splitter.toml"
    assert [volume["path"] for volume in tomllib.loads(config_path.read_text())["volume"]] == ["/srv/data.raw"]


def test_new_address_reaches_an_appliance_that_version_0_4_0_has_installed(deployment):
    inventory = INVENTORY + format_appliance("r1", "recovery", "192.0.2.3", has_etcd=False)
    generate_files(deployment.directory, inventory)
    config_path = deployment.install_machine("r1") / "tidemark/appliance.toml"
    config_path.with_suffix(".toml.generated").unlink(missing_ok=True)
    generate_files(deployment.directory, inventory.replace("192.0.2.3", "192.0.2.4"))
    for _ in range(2):
        deployment.install_machine("r1")
    assert "192.0.2.3" not in config_path.read_text()


def test_unit_can_write_to_the_installed_data_directory(deployment):
    directory = deployment.install_machine("r0")
    config_path = directory / "tidemark/appliance.toml"
    config_path.write_text(config_path.read_text().replace("/var/lib/tidemark/appliance", "/srv/journals"))
    drop_in_path = directory / "systemd/system/tidemark-appliance.service.d/data.conf"
    drop_in_path.write_text('[Service]\nReadWritePaths="/srv/journals"\n')
    deployment.install_machine("r0")
    assert tomllib.loads(config_path.read_text())["data_directory"] in drop_in_path.read_text()


@pytest.mark.parametrize("journal_mebibytes", [12, 1])
@pytest.mark.parametrize("bandwidth", [None, "2MB/s"])
def test_point_before_a_bulk_overwrite_during_a_link_cut_stays(start_cluster, bandwidth, journal_mebibytes):
    cluster = start_cluster(hosts=1, journal_size=f"{journal_mebibytes}MiB", **CLUSTER_OPTIONS)
    cluster.run_admin_command("group", "update", "group0", thinned_size="9MiB", yes=True)
    overwrite_volume(cluster)
    # The overwrites below are phases of one only if each pause is under half of this idle time plus 5 s.
    # At 2MB/s, the first pause includes 4.2 s of replication.
    wait_for_labels(cluster, 20 if bandwidth else 8)
    cluster.set_link(down=True, bandwidth=bandwidth)
    time.sleep(1)
    write_small_blocks(cluster, [0])
    time.sleep(3)
    intact_hashes = cluster.hash_production()
    overwrite_volume(cluster)
    cluster.set_link(up=True)
    for _ in range(5 + journal_mebibytes // 4):
        overwrite_volume(cluster)
        wait_for_labels(cluster, 0.5)
    wait_until(lambda: cluster.get_group_status()["thinned_history"]["last_reduction_time"], "the limit")
    wait_for_labels(cluster, 6)
    kept_points = [entry["first"] for entry in cluster.list_points()["ranges"] if entry.get("kept")]
    assert intact_hashes in [cluster.hash_point(point) for point in kept_points]


def test_failover_of_all_groups_waits_through_a_brief_etcd_outage(start_cluster):
    cluster = start_cluster(groups=2, appliances=3, **CLUSTER_OPTIONS)
    cluster.kill_nodes("recovery2")
    time.sleep(8)  # The other appliances take over its groups.
    members = cluster.get_nodes(site="recovery", role="etcd")
    cluster.suspend_nodes(*[member["name"] for member in members])
    timer = threading.Timer(6, lambda: [os.kill(member["pid"], signal.SIGCONT) for member in members])
    timer.start()
    try:
        assert cluster.run_admin_command("failover", all=True, yes=True)["failed_groups"] == []
    finally:
        timer.join()


def test_bisect_ignores_the_removal_of_a_volume_that_the_check_does_not_read(start_cluster):
    cluster = start_cluster(hosts=2, **CLUSTER_OPTIONS)
    cluster.create_bookmark("good")
    cluster.run_admin_command("volume", "remove", "group0", "host1-vol0", yes=True)
    write_small_blocks(cluster, [0])
    cluster.create_bookmark("bad")
    script = 'qemu-io -r -f raw -c "read -P 0 0 4k" "$TIDEMARK_URI_HOST0_VOL0"'
    assert run_bisect(cluster, check=["sh", "-c", script])["first_bad_write"]["volume"] == "host0-vol0"


def test_bisect_does_not_reopen_its_first_point_which_trimming_may_pass(start_cluster, scratch_directory):
    cluster = start_cluster(hosts=2, **CLUSTER_OPTIONS)
    good_point = cluster.create_bookmark("good")["point"]
    cluster.create_bookmark()
    cluster.run_admin_command("volume", "remove", "group0", "host1-vol0", yes=True)
    write_small_blocks(cluster, [0])
    cluster.create_bookmark("bad")
    script = f'echo $TIDEMARK_POINT >>{scratch_directory}/points; qemu-io -r -f raw -c "read -P 0 0 4k" "$0"'
    run_bisect(cluster, check=["sh", "-c", script, "{host0-vol0}"])
    assert (scratch_directory / "points").read_text().split().count(good_point) == 1


def test_bisect_continues_when_thinning_drops_a_point_that_it_has_checked(start_cluster, scratch_directory):
    cluster = start_cluster(hosts=1, journal_size="1MiB", **CLUSTER_OPTIONS)
    cluster.create_bookmark("good", hold="1h")
    wait_for_labels(cluster, 5)
    write_small_blocks(cluster, [3 << 20])
    bad_point = cluster.create_bookmark("bad", hold="1h")["point"]
    trim_past(cluster, bad_point)
    script = f"""
        echo >>{scratch_directory}/count
        if [ "$(wc -l <{scratch_directory}/count)" = 3 ]; then
            {get_binary_path("tidemark")} group update group0 --config {cluster.config_path} --thinned-size 0 --yes
        fi
        sleep 1.5
        qemu-io -r -f raw -c "read -P 0 3M 4k" "$1"
    """
    assert run_bisect(cluster, check=["sh", "-c", script, "sh", "{host0-vol0}"])["first_bad_point"] == bad_point


def test_write_listing_warns_only_if_it_omits_writes(start_cluster):
    cluster = start_cluster(hosts=1, journal_size="1MiB", **CLUSTER_OPTIONS)
    trimmed_point = cluster.create_bookmark("trimmed", hold="1h")["point"]
    trim_past(cluster, trimmed_point)
    for limit in [10, 20_000]:
        assert "omits the writes" in cluster.list_writes(trimmed_point, limit)["warnings"][0]
    cluster.run_admin_command("group", "update", "group0", journal_size="1GiB")
    write_small_blocks(cluster, [0])
    retained_point = cluster.create_bookmark("retained")["point"]
    write_small_blocks(cluster, [4096])
    cluster.create_bookmark("last")
    for limit in [10, 20_000]:
        listing = cluster.list_writes(retained_point, limit)
        assert [write["offset"] for write in listing["writes"]] == [4096] and "warnings" not in listing


def test_write_listing_warns_of_a_gap_only_if_a_volume_changed_in_it(start_cluster):
    cluster = start_cluster(hosts=1, **CLUSTER_OPTIONS)
    first_point = cluster.create_bookmark()["point"]
    write_small_blocks(cluster, [0])
    cluster.stop_nodes("host0")
    cluster.start_nodes("host0")
    cluster.wait_for_group_status(state="replicating", health="ok")
    cluster.create_bookmark()
    assert cluster.run_admin_command("point", "list", "group0")["gaps"]
    assert "warnings" not in cluster.list_writes(first_point, 10)
    cluster.run_admin_command("group", "pause", "group0")
    write_small_blocks(cluster, [4096])
    cluster.run_admin_command("group", "resume", "group0")
    cluster.create_bookmark()
    assert "omits the writes" in cluster.list_writes(first_point, 10)["warnings"][0]
