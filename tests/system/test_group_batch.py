"""Commands that take several groups, or --all."""

import json

import pytest

from harness import CommandError, hash_volumes
from harness.contract import expect_failure


def list_group_names(result):
    return [entry["group"] for entry in result["groups"]]


def test_site_fails_over_and_back_with_a_result_per_group(start_cluster):
    cluster = start_cluster(hosts=3, groups=3, volumes_per_host=1)
    cluster.run_load(count=100)
    bookmarks = cluster.run_admin_command("bookmark", "create", "drill", all=True)
    assert [(entry["group"], entry["name"]) for entry in bookmarks["groups"]] == [
        (f"group{index}", "drill") for index in range(3)
    ]
    expected_hashes = cluster.hash_production()
    cluster.run_load(count=100)

    message = expect_failure(1, cluster.run_admin_command, "failover", "group0", "group2", at="drill")
    assert "group0" in message and "group2" in message and "--yes" in message
    failover = cluster.run_admin_command("failover", "group2", "group0", "group2", at="drill", yes=True)
    assert list_group_names(failover) == ["group0", "group2"] and failover["failed_groups"] == []
    for entry in failover["groups"]:
        (volume,) = entry["volumes"]
        assert hash_volumes(entry) == {volume["name"]: expected_hashes[volume["name"]]}

    with pytest.raises(CommandError) as failure:
        cluster.run_admin_command("failback", "group0", "group1", yes=True)
    failback = json.loads(failure.value.output)
    assert failback["failed_groups"] == ["group1"]
    assert "bytes_transferred" in failback["groups"][0]
    assert failback["groups"][1]["error"]["code"] == "failed_precondition"
    assert list_group_names(cluster.run_admin_command("failback", all=True, yes=True)) == ["group2"]

    cluster.kill_site("source")
    failover = cluster.run_admin_command("failover", all=True, yes=True)
    assert list_group_names(failover) == ["group0", "group1", "group2"]


def test_ambiguous_selections_are_usage_errors(cluster):
    run = cluster.run_admin_command
    assert "GROUP or --all" in expect_failure(2, run, "failover", yes=True)
    assert "GROUP or --all" in expect_failure(2, run, "bookmark", "create", "group0")
    assert "excludes --all" in expect_failure(2, run, "bookmark", "create", "group0", "drill", all=True)
    assert "belongs to one group" in expect_failure(2, run, "failover", all=True, at="1.5", yes=True)
