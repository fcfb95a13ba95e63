"""The two directions of a group answer as one, through the command line, the API and the metrics."""

import json
import re
import sys

import pytest

from harness import CommandError, connect_nbd, get_binary_path, parse_point, run_command, run_tidemark, wait_until
from harness.https import issue_certificate, send_request

CLUSTER_OPTIONS = {"standby": True, "volumes_per_host": 1, "appliances": 1, "volume_size": "4MiB", "rtt": "2ms"}
BLOCK_BYTES = 4096


def write_block(cluster, block_index):
    """Returns the bookmark block<block_index>, which follows the write."""
    with connect_nbd(cluster.get_volumes()[0]["nbd_uri"]) as handle:
        handle.pwrite(b"x" * BLOCK_BYTES, block_index * BLOCK_BYTES)
    return cluster.create_bookmark(f"block{block_index}") | {"hashes": cluster.hash_production()}


def get_error(cluster, *arguments, **options):
    with pytest.raises(CommandError) as failure:
        cluster.run_admin_command(*arguments, **options)
    return failure.value


def scrape_production_sites(cluster, credentials, node):
    metrics = send_request(cluster, credentials, "GET", "/metrics", node=node).text
    return re.findall(r'group_production_site{group="(\w+)",production_site="(\w+)",site="(\w+)"', metrics)


def test_history_spans_both_directions(start_cluster):
    cluster = start_cluster(**CLUSTER_OPTIONS)
    first_point = cluster.create_bookmark("first")["point"]
    bookmarks = [write_block(cluster, 0)]
    for block_index in [1, 2]:
        cluster.switch_over()
        bookmarks.append(write_block(cluster, block_index))

    points = cluster.list_points()
    firsts = [parse_point(entry["first"]) for entry in points["ranges"]]
    assert firsts == sorted(firsts) and len(points["gaps"]) == len(firsts) - 1
    gap, _ = [gap for gap in points["gaps"] if gap["reason"] == "switchover"]
    term, index = parse_point(gap["after"])
    error = get_error(cluster, "image", "open", "group0", at=f"{term}.{index + 1}")
    assert error.exit_status == 3 and f"before: {gap['after']} " in error.message
    assert f"after: {gap['before']} " in error.message

    for bookmark in bookmarks:
        for field in ["name", "point", "time"]:
            assert cluster.hash_point(bookmark[field]) == bookmark["hashes"]
    assert list(cluster.hash_point("block1", exclude_host="host0")) == ["host1-vol0"]
    with cluster.open_image("block1"), cluster.open_image("block2"):
        images = cluster.run_admin_command("image", "list", "group0")["images"]
        assert [image["direction"] for image in images] == ["reverse", "forward"]

    listing = cluster.list_writes(first_point, 10)
    assert [write["offset"] // BLOCK_BYTES for write in listing["writes"]] == [0, 1, 2]
    assert "warnings" not in listing
    assert cluster.list_writes("block0", 1)["writes"] == listing["writes"][1:2]

    check = [sys.executable, "-m", "nbd", "-u", "{host0-vol0}", "-c", f"exit(any(h.pread(512, {BLOCK_BYTES})))"]
    options = ["--json", "--config", cluster.config_path, "--good", "first", "--bad", "latest"]
    result = json.loads(run_command(get_binary_path("tidemark"), "bisect", "group0", *options, "--", *check))
    assert result["first_bad_write"] == listing["writes"][1]

    assert get_error(cluster, "bookmark", "create", "group0", "block1").code == "already_exists"
    assert "rollback" in get_error(cluster, "failover", "group0", at="block1", yes=True).message
    cluster.run_admin_command("rollback", "group0", at="block1", yes=True)
    assert cluster.hash_production() == bookmarks[1]["hashes"]
    cluster.run_admin_command("bookmark", "delete", "group0", "block1", yes=True)
    names = [entry["name"] for entry in cluster.run_admin_command("bookmark", "list", "group0")["bookmarks"]]
    assert [name for name in names if name.startswith("block")] == ["block0", "block2"]
    events = cluster.run_admin_command("event", "list", group="group0", limit=1000)["events"]
    assert {event["direction"] for event in events if event["kind"] == "switchover"} == {"forward", "reverse"}


def test_every_client_reaches_the_active_direction(start_cluster):
    cluster = start_cluster(**CLUSTER_OPTIONS, groups=2)
    cluster.switch_over()
    expected_sites = {"group0": "recovery", "group1": "source"}

    def get_production_sites(result):
        return {status["group"]: status["production_site"] for status in result["groups"]}

    for site in ["source", "recovery"]:
        assert get_production_sites(cluster.run_admin_command("group", "list", site=site)) == expected_sites
        assert cluster.get_group_status(site=site)["site"] == site
        appliances = cluster.run_admin_command("appliance", "list", site=site)["appliances"]
        assert {entry["name"]: entry["site"] for entry in appliances} == {f"{site}0": site, f"{site}0-reverse": site}
    hosts = cluster.run_admin_command("host", "list")["hosts"]
    assert [host["name"] for host in hosts if host["site"] == "recovery"] == ["standby0", "standby1"]
    assert cluster.run_admin_command("appliance", "drain", "source0-reverse", site="source", undo=True)["alive"]

    viewer = issue_certificate(cluster, "viewer", "viewer")
    for node in cluster.get_nodes(role="appliance"):
        groups = send_request(cluster, viewer, "GET", "/v1/groups", node=node["name"]).parse_json()
        assert get_production_sites(groups) == expected_sites
        group = "group0" if node["direction"] == "reverse" else "group1"
        expected_samples = [(group, expected_sites[group], node["site"])]
        wait_until(lambda: scrape_production_sites(cluster, viewer, node["name"]) == expected_samples, "the metric")

    old_config_path = cluster.directory / "forward-only.toml"
    old_config_path.write_text(re.sub(r"reverse_.*\n", "", cluster.config_path.read_text()))
    assert run_tidemark("group", "status", "group0", config=old_config_path)["production_site"] == "recovery"
    point = run_tidemark("bookmark", "create", "group0", "relayed", config=old_config_path)["point"]
    assert parse_point(point) >= parse_point(cluster.list_points()["ranges"][-1]["first"])

    # The recovery site misses this change of direction, and still takes itself for the production site.
    cluster.wait_for_switchover_readiness()
    cluster.set_link(down=True)
    cluster.fail_over()
    cluster.switch_over()
    assert cluster.get_group_status()["production_site"] == "source"
    assert cluster.switch_over(to="source")["production_site"] == "source"
    cluster.kill_site("recovery")
    wait_until(lambda: "recovery site did not answer" in str(cluster.get_group_status()["warnings"]), "the warning")
    assert cluster.get_group_status()["production_site"] == "source"
    with cluster.open_image("relayed") as image:
        assert image["point"] == point


def test_node_with_an_address_of_the_other_direction_is_refused(start_cluster):
    cluster = start_cluster(**CLUSTER_OPTIONS, hosts=1)
    cluster.stop_nodes("standby0")
    config_path = cluster.directory / "config/standby0.toml"
    config = config_path.read_text()
    config_path.write_text(config.replace('direction = "reverse"\n', ""))
    with pytest.raises(CommandError, match="is a certificate for direction=reverse"):
        run_tidemark("splitter", config=config_path, check=True)
    addresses = [cluster.get_node(name)["address"] for name in ["recovery0-reverse", "source0"]]
    config_path.write_text(config.replace(*addresses))
    cluster.replace_data_directory("standby0")
    cluster.start_nodes("standby0")
    wait_until(lambda: "has called a node with direction=forward" in cluster.read_log("standby0"), "the refusal")
    hosts = cluster.run_admin_command("host", "list", direction="forward")["hosts"]
    assert [host["name"] for host in hosts] == ["host0"]


def test_group_is_unknown_while_its_only_direction_is_down(start_cluster):
    cluster = start_cluster(**CLUSTER_OPTIONS, hosts=1)
    cluster.switch_over()
    cluster.wait_for_switchover_readiness()
    cluster.run_admin_command("standby", "remove", "group0", yes=True)
    wait_until(lambda: cluster.run_admin_command("group", "list", direction="forward")["groups"] == [], "the removal")
    cluster.kill_nodes("source0-reverse", "recovery0-reverse")
    assert get_error(cluster, "group", "status", "group0").code == "unavailable"
    assert get_error(cluster, "group", "check").exit_status == 3
