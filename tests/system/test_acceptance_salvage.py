"""`volume accept --keep recovery` saves the disk that it overwrites."""

import hashlib
import os
from pathlib import Path

import pytest

from harness.contract import expect_confirmation_request
from harness.production_storage import wait_for_reason
from harness.restores import hash_salvage

VOLUME = "host0-vol0"


def replace_disk(cluster, transform):
    """Gives VOLUME the content transform(content), which is refused. Returns the earlier hashes and the new one."""
    path = Path(cluster.get_volumes(name=VOLUME)[0]["path"])
    hashes = cluster.write_and_bookmark()[1]
    cluster.stop_nodes("host0")
    content = path.read_bytes()
    replacement = transform(content)
    path.write_bytes(replacement)
    cluster.start_nodes("host0")
    wait_for_reason(cluster, "volume accept")
    return hashes, hashlib.sha256(replacement.ljust(len(content), b"\0")).hexdigest()


def replace_first_blocks(content):
    return os.urandom(1 << 20) + content[1 << 20 :]


def accept_recovery_copy(cluster, **options):
    return cluster.run_admin_command("volume", "accept", "group0", VOLUME, keep="recovery", yes=True, **options)


def list_salvages(cluster):
    return cluster.run_admin_command("salvage", "list", "group0")["salvages"]


@pytest.mark.parametrize(
    "mode, transform",
    [("async", replace_first_blocks), ("sync", replace_first_blocks), ("async", lambda _: os.urandom(10_000))],
)
def test_overwritten_disk_stays_in_a_salvage_image(start_cluster, mode, transform):
    cluster = start_cluster(mode=mode, retention="1s")
    hashes, disk_hash = replace_disk(cluster, transform)
    expect_confirmation_request(cluster, "volume", "accept", "group0", VOLUME, keep="recovery")
    (salvage,) = accept_recovery_copy(cluster)["salvages"]
    assert cluster.hash_production() == hashes
    cluster.write_and_bookmark()
    cluster.kill_site("recovery")
    cluster.start_cluster()
    assert [(entry["salvage"], entry["cause"]) for entry in list_salvages(cluster)] == [(salvage, "accept")]
    assert hash_salvage(cluster, salvage) == {VOLUME: disk_hash}


def test_salvage_image_does_not_change_the_time_of_its_base_point(small_cluster):
    cluster = small_cluster
    path = Path(cluster.get_volumes(name=VOLUME)[0]["path"])
    cluster.write_and_bookmark()
    idle_time = cluster.create_bookmark()["time"]  # It follows the last write.
    cluster.stop_nodes("host0")
    path.write_bytes(replace_first_blocks(path.read_bytes()))
    cluster.start_nodes("host0")
    wait_for_reason(cluster, "volume accept")
    (salvage,) = accept_recovery_copy(cluster)["salvages"]
    cluster.run_admin_command("salvage", "open", "group0", salvage)
    (entry,) = list_salvages(cluster)
    assert cluster.run_admin_command("point", "resolve", "group0", at=entry["base_point"])["time"] >= idle_time
    assert "warnings" not in cluster.run_admin_command("point", "resolve", "group0", at=idle_time)


@pytest.mark.parametrize(
    "transform, options",
    [
        (lambda content: bytes(len(content)), {}),
        (lambda _: b"", {}),
        (replace_first_blocks, {"discard_unreplicated": True}),
    ],
)
def test_blank_or_discarded_disk_is_not_saved(small_cluster, transform, options):
    hashes, _ = replace_disk(small_cluster, transform)
    assert "salvages" not in accept_recovery_copy(small_cluster, **options)
    assert small_cluster.hash_production() == hashes
    assert list_salvages(small_cluster) == []
