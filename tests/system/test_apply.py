"""`apply` and `group export`."""

import tomllib
from concurrent.futures import ThreadPoolExecutor

from harness import wait_until
from harness.contract import VolumeModel, expect_confirmation_request, expect_failure
from harness.joining_volumes import begin_slow_addition

CHANGED_FILE = """\ufeff[[group]]
name = "group0"
volumes = ["host0:host0-vol0", "host1"]
mode = "sync"
journal_size = "1.5 gib"

[[group]]
name = "logs"
volumes = "host0"
retention = "2 days"
""".replace(
    "\n", "\r\n"
)


def test_apply_makes_the_groups_match_a_file(start_cluster, scratch_directory):
    cluster = start_cluster(groups=2, volume_size="4MiB", rtt="2ms")
    model = VolumeModel(cluster.get_volumes())
    model.write_blocks()
    path = scratch_directory / "groups.toml"

    def export_groups():
        return cluster.run_admin_command("group", "export")["file"]

    path.write_text(original_text := export_groups())
    assert cluster.run_admin_command("apply", path)["changes"] == []
    for text, problem in [("", "groups.toml:1: "), (CHANGED_FILE.replace('= "host0"', '= "hots0"'), "groups.toml:9: ")]:
        path.write_bytes(text.encode())
        assert problem in expect_failure(2, cluster.run_admin_command, "apply", path, yes=True)
    path.write_bytes(CHANGED_FILE.encode())
    planned_changes = cluster.run_admin_command("apply", path, dry_run=True)["changes"]
    expect_confirmation_request(cluster, "apply", path)
    assert export_groups() == original_text

    assert cluster.run_admin_command("apply", path, yes=True)["changes"] == planned_changes
    assert cluster.run_admin_command("apply", path)["changes"] == []
    first, second = tomllib.loads(export_groups())["group"]
    assert first["volumes"] == ["host0:host0-vol0", "host1:host1-vol0", "host1:host1-vol1"]
    assert (second["name"], second["volumes"], second["retention"]) == ("logs", ["host0:host0-vol1"], "2d")
    status = cluster.get_group_status()
    assert (status["mode"], status["journal_size_bytes"]) == ("sync", 1536 << 20)
    cluster.create_bookmark(group="logs")
    model.write_blocks()
    assert cluster.hash_new_point("group0") | cluster.hash_new_point("logs") == model.get_hashes()

    # The last change would be refused, so the first is not made.
    cluster.fail_over("logs")
    path.write_bytes(CHANGED_FILE.split("\r\n\r\n")[0].replace("1.5", "2").encode())
    assert "failed over" in expect_failure(1, cluster.run_admin_command, "apply", path, yes=True)
    assert cluster.get_group_status()["journal_size_bytes"] == 1536 << 20


def test_group_with_hosts_of_both_sites_changes_nothing(start_cluster, scratch_directory):
    cluster = start_cluster(groups=2, standby=True, volumes_per_host=1, appliances=1, volume_size="4MiB", rtt="2ms")
    cluster.switch_over()
    original_text = cluster.run_admin_command("group", "export")["file"]
    path = scratch_directory / "groups.toml"
    for name in ["merged", "group1"]:
        path.write_text(f'[[group]]\nname = "{name}"\nvolumes = ["standby0", "host1"]\n')
        message = expect_failure(2, cluster.run_admin_command, "apply", path, yes=True)
        assert "groups.toml:3: " in message and f"site, but the other volumes of group={name} are not" in message
    assert cluster.run_admin_command("group", "export")["file"] == original_text
    path.write_text(original_text)
    assert cluster.run_admin_command("apply", path)["changes"] == []


def test_renamed_group_is_deleted_only_if_its_successor_can_be_created(start_cluster, scratch_directory):
    cluster = start_cluster(volume_size="4MiB", rtt="2ms")
    original_text = cluster.run_admin_command("group", "export")["file"]
    renamed_text = '[[group]]\nname = "renamed"\nvolumes = ["host0:host0-vol0", "host1:host1-vol0"]\n'
    path = scratch_directory / "groups.toml"
    path.write_text(renamed_text + f'archive = "file://{path}/mistyped"\n')
    assert "cannot use archive" in expect_failure(1, cluster.run_admin_command, "apply", path, yes=True)
    assert cluster.run_admin_command("group", "export")["file"] == original_text
    path.write_text(renamed_text)
    cluster.run_admin_command("apply", path, yes=True)
    assert [status["group"] for status in cluster.run_admin_command("group", "list")["groups"]] == ["renamed"]


def test_repeated_apply_awaits_an_added_volume(start_cluster, scratch_directory):
    cluster = start_cluster(hosts=1, volume_size="16MiB", rtt="2ms")
    path = scratch_directory / "groups.toml"
    path.write_text(cluster.run_admin_command("group", "export")["file"])
    with begin_slow_addition(cluster):
        changes = cluster.run_admin_command("apply", path, yes=True)["changes"]
        assert [change["operation"] for change in changes] == ["group.update", "volume.add"]
        assert cluster.hash_point("latest") == cluster.hash_production()


def test_apply_does_not_take_a_pending_mode_for_synchronous(small_cluster, scratch_directory):
    small_cluster.suspend_nodes("host0")
    expect_failure(1, small_cluster.run_admin_command, "group", "set-mode", "group0", "sync", timeout="1s")
    small_cluster.wait_for_group_status(mode="sync_pending")
    path = scratch_directory / "groups.toml"
    path.write_text(small_cluster.run_admin_command("group", "export")["file"])
    assert len(small_cluster.run_admin_command("apply", path, dry_run=True)["changes"]) == 1
    small_cluster.resume_nodes("host0")
    small_cluster.run_admin_command("apply", path)
    assert small_cluster.get_group_status()["mode"] == "sync"


def test_repeated_apply_awaits_a_point_after_the_removal_that_allows_it(start_cluster, scratch_directory):
    cluster = start_cluster(volume_size="4MiB", rtt="2ms")
    cluster.run_admin_command("volume", "remove", "group0", "host0-vol1", yes=True)
    cluster.kill_nodes("host1")
    path = scratch_directory / "groups.toml"
    path.write_text('[[group]]\nname = "group0"\nvolumes = ["host0:host0-vol0", "host0:host0-vol1"]\n')
    with ThreadPoolExecutor() as executor:
        addition = executor.submit(cluster.run_admin_command, "volume", "add", "group0", "host0:host0-vol1")
        wait_until(lambda: "host0-vol1" in cluster.run_admin_command("group", "export")["file"], "the addition")
        wait_until(lambda: cluster.get_group_status()["hosts"][1]["presence"] == "silent", "the silence")
        changes = cluster.run_admin_command("apply", path, yes=True)["changes"]
        assert changes[-1]["operation"] == "volume.add"
        addition.result()
    assert cluster.hash_point("latest").keys() == {"host0-vol0", "host0-vol1"}
