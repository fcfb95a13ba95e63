"""`attach` and `detach` on Debian's kernel, udev and systemd. attach_test covers the logic without a kernel."""

import contextlib
import json
import os
import signal
import time

import pytest

from harness import CommandError, wait_until
from harness.guest import build_guest_image_with_kernel
from harness.guest_deployment import GuestDeployment, find_missing_guest_support, format_host

pytestmark = [
    pytest.mark.skipif(bool(reason := find_missing_guest_support()), reason=reason or ""),
    pytest.mark.timeout(3600),
]

IS_FULL_SCALE = os.environ.get("TIDEMARK_FULL_SCALE") == "1"
OUTAGE_SECONDS = 300 if IS_FULL_SCALE else 7
SMALL_VOLUME_COUNT = 600 if IS_FULL_SCALE else 8

# Writes new data past the page cache and reads it back, until it fails.
WRITER_SCRIPT = """
while true; do
  head --bytes 64K /dev/urandom >/run/$1.expected
  dd if=/run/$1.expected of=/dev/tidemark/$1 bs=4K oflag=direct status=none
  dd if=/dev/tidemark/$1 bs=64K count=1 iflag=direct status=none | cmp - /run/$1.expected
  echo $EPOCHREALTIME >>/run/$1.rounds
done
"""


def get_device(guest, name):
    (device,) = [
        entry
        for entry in json.loads(guest.run_script("tidemark device list --json"))["devices"]
        if entry["name"] == name
    ]
    return device


def wait_for_server_address(guest, name):
    """A device has no server while it reconnects, which a late heartbeat can cause at any time."""
    return wait_until(lambda: get_device(guest, name).get("server"), f"a connection of device={name}")


def count_rounds(guest, name):
    return int(guest.run_script(f"wc --lines </run/{name}.rounds"))


def wait_for_rounds(guest, name):
    expected_round_count = count_rounds(guest, name) + 2
    wait_until(lambda: count_rounds(guest, name) >= expected_round_count, f"further I/O on device={name}")


@contextlib.contextmanager
def run_writer(guest, name):
    command = f"systemd-run --unit writer bash -e -o pipefail /run/writer {name}"
    guest.run_script(f"cat >/run/writer; : >/run/{name}.rounds; {command}", WRITER_SCRIPT.encode())
    wait_for_rounds(guest, name)
    yield
    wait_for_rounds(guest, name)
    times = list(map(float, guest.run_script(f"systemctl stop writer; cat /run/{name}.rounds").split()))
    print(f"device={name} longest_round_seconds={max(end - start for start, end in zip(times, times[1:])):.2f}")
    assert "I/O error" not in guest.run_script("dmesg")


def assert_script_fails(guest, script, expected_message):
    with pytest.raises(CommandError, match=expected_message):
        guest.run_script(script)


@pytest.fixture
def protected_host(scratch_directory):
    """A deployment and its guest db1, whose attached volume `data` is in the group db."""
    with GuestDeployment(scratch_directory, format_host({"data": "/dev/disk/by-id/virtio-data"})) as deployment:
        (host,) = deployment.start_machines(db1=["data"])
        host.run_script("sh /root/install.sh; tidemark attach data")
        deployment.create_group("tidemark group create db db1 --journal-size 256MiB")
        yield deployment, host


def test_io_waits_through_crashes_outages_and_memory_pressure(protected_host):
    deployment, host = protected_host
    for units in ["tidemark-splitter", "tidemark-attach", "tidemark-attach tidemark-splitter"]:
        with run_writer(host, "data"):
            # The suspension leaves a request in flight.
            host.run_script(f"systemctl kill --signal STOP {units}; sleep 0.2; systemctl kill --signal KILL {units}")

    # The device's dirty pages exceed the available memory, and the splitter needs memory to write them.
    host.run_script(
        """mount --mkdir -t tmpfs -o size=100% tmpfs /run/ballast
        fallocate --length $(($(awk '/MemAvailable/ {print $2}' /proc/meminfo) - 110 * 1024))KiB /run/ballast/file
        head --bytes 128M <(yes tidemark) | dd of=/dev/tidemark/data bs=1M iflag=fullblock conv=fsync
        umount /run/ballast
        cmp --bytes 128M <(yes tidemark) /dev/tidemark/data"""
    )
    assert "Out of memory" not in host.run_script("dmesg")
    assert "io_flusher_unavailable" not in host.run_script("journalctl --unit 'tidemark-*'")

    deployment.run_admin_command("tidemark group set-mode db sync --timeout 240s")
    with run_writer(host, "data"):
        deployment.kill_site("recovery")
        round_count = count_rounds(host, "data")
        time.sleep(OUTAGE_SECONDS)
        assert count_rounds(host, "data") <= round_count + 1
        deployment.start_site("recovery")
    assert deployment.run_admin_command("tidemark verify db")["ok"]


def test_shutdown_late_disk_and_rollback_keep_the_file_system_intact(protected_host):
    deployment, host = protected_host
    assert_script_fails(host, "tidemark attach missing", "no volume=missing")
    assert_script_fails(host, "tidemark detach data </dev/tidemark/data", "is open")
    host.run_script("mkfs.ext4 -q /dev/tidemark/data; mount /dev/tidemark/data /mnt")
    assert_script_fails(host, "tidemark detach data", "is mounted")
    host.run_script("systemd-run --working-directory /mnt sleep infinity; echo unflushed >/mnt/file")
    host.reboot_machine()
    host.run_script("udevadm wait --timeout 120 /dev/tidemark/data")
    assert "needs_recovery" not in host.run_script("dumpe2fs -h /dev/tidemark/data")

    disk = host.run_script("basename $(realpath /sys/block/vdb/device)").strip()
    host.run_script(
        f"""tidemark detach data --temporary
        systemctl stop tidemark-splitter
        echo {disk} >/sys/bus/virtio/drivers/virtio_blk/unbind
        udevadm settle
        systemctl restart tidemark-splitter tidemark-attach"""
    )
    wait_until(lambda: "volume=data" in get_device(host, "data").get("reason", ""), "the splitter's refusal")
    host.run_script(
        f"echo {disk} >/sys/bus/virtio/drivers/virtio_blk/bind; udevadm wait --timeout 120 /dev/tidemark/data"
    )
    assert host.run_script("mount /dev/tidemark/data /mnt; cat /mnt/file") == "unflushed\n"

    deployment.run_admin_command("tidemark bookmark create db good --timeout 240s")
    host.run_script("echo damaged >/mnt/file; sync")
    with pytest.raises(CommandError, match="client"):
        deployment.run_admin_command("tidemark rollback db --at good --yes")
    # The splitter cannot know of a mounted device whose supervisor has exited.
    host.run_script("systemctl stop tidemark-attach; systemctl restart tidemark-splitter")
    deployment.run_admin_command("tidemark bookmark create db restarted --timeout 240s")
    deployment.run_admin_command("tidemark rollback db --at good --yes")
    host.run_script("systemctl start tidemark-attach")
    wait_until(lambda: get_device(host, "data")["state"] == "invalidated", "the invalidation")
    assert_script_fails(host, "echo stale | dd of=/mnt/file conv=fsync", "Input/output error|Read-only")
    host.run_script("umount /mnt; tidemark detach data; tidemark attach data; mount /dev/tidemark/data /mnt")
    assert host.run_script("cat /mnt/file") == "unflushed\n"


@pytest.mark.skipif(not IS_FULL_SCALE, reason="it builds a second guest image")
@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the driver awaits a request with its lock held")
def test_request_that_stalls_during_a_growth_survives_a_restart_on_linux_6_12(scratch_directory, monkeypatch):
    image_directory = build_guest_image_with_kernel("6.12")
    monkeypatch.setattr("harness.guest.build_guest_image", lambda: image_directory)
    with GuestDeployment(scratch_directory, format_host({"data": "/srv/data.raw"})) as deployment:
        (host,) = deployment.start_machines(db1=[])
        host.run_script(
            "truncate -s 1M /srv/data.raw; chown tidemark /srv/*; sh /root/install.sh; tidemark attach data"
        )
        deployment.create_group("tidemark group create db db1 --journal-size 256MiB")
        deployment.run_admin_command("tidemark group set-mode db sync --timeout 240s")
        # The supervisor reads the counters of the moment before the request.
        host.run_script(
            """udevadm settle; echo 0 0 >/run/inflight; systemctl kill --signal STOP tidemark-attach
            mount --bind /run/inflight /sys/block/$(basename $(realpath /dev/tidemark/data))/inflight"""
        )
        deployment.run_admin_command("tidemark volume grow db data 2MiB")
        deployment.kill_site("recovery")
        host.run_script(
            """systemd-run --unit writer dd if=/dev/zero of=/dev/tidemark/data count=1 oflag=direct
            until dmesg | grep 'Possible stuck request'; do sleep 1; done; systemctl kill --signal CONT tidemark-attach
            for _ in {1..30}; do if grep --quiet nbd_set_size /proc/*/task/*/stack; then break; fi; sleep 1; done
            systemctl restart tidemark-splitter"""
        )
        deployment.start_site("recovery")
        deployment.run_admin_command("tidemark bookmark create db restarted --timeout 240s")
        try:
            host.run_script("timeout 60 sh -c 'while systemctl --quiet is-active writer; do sleep 1; done'")
        except CommandError:
            pytest.fail("the write was not resent")


def test_many_volumes_grow_and_move_between_recovery_appliances(scratch_directory):
    paths = {f"v{index}": f"/srv/v{index}.raw" for index in range(SMALL_VOLUME_COUNT)} | {"secret": "/srv/secret.raw"}
    attacher = '[[attacher]]\nname = "standby1"\ngroups = ["db", "absent"]\n'
    with GuestDeployment(scratch_directory, format_host(paths) + attacher) as deployment:
        (guest,) = deployment.start_machines(512 + 2 * SMALL_VOLUME_COUNT, db1=[])
        guest.copy_directory(deployment.get_machine_directory("standby1"), "/standby")
        guest.copy_directory(scratch_directory / "output/people/admin", "/admin")
        guest.run_script(f"truncate --size 1M {' '.join(paths.values())}; chown tidemark /srv/*.raw")
        guest.run_script("sh /root/install.sh; sh /standby/install.sh")
        deployment.create_group("tidemark group create other db1:secret --journal-size 64MiB")
        deployment.create_group("tidemark group create db db1 --journal-size 256MiB")

        guest.run_script("tidemark attach --group other --config /admin/client.toml")
        guest.run_script("mkfs.ext2 -q -L secret /dev/tidemark/secret; udevadm wait /dev/disk/by-label/secret")
        deployment.run_admin_command("tidemark volume grow other secret 2MiB")
        wait_until(lambda: int(guest.run_script("blockdev --getsize64 /dev/tidemark/secret")) == 2 << 20, "the growth")
        guest.run_script("echo grown | dd of=/dev/tidemark/secret bs=1M seek=1 conv=fsync; tidemark detach --all")
        deployment.run_admin_command("tidemark bookmark create other grown --timeout 240s")
        image = deployment.run_admin_command("tidemark image open other --at grown")["image"]
        assert_script_fails(guest, f"tidemark attach --group other --image {image}", "may only attach groups=absent,db")
        guest.run_script(f"tidemark attach --image {image} --prefix test- --config /admin/client.toml")
        assert guest.run_script("dd if=/dev/tidemark/test-secret bs=1 skip=1M count=5") == "grown"
        guest.run_script("udevadm trigger --action add --subsystem-match block --settle")
        links = guest.run_script("udevadm info --query=symlink /dev/tidemark/test-secret").split()
        assert [link for link in links if not link.startswith("tidemark-attachments/")] == ["tidemark/test-secret"]
        with run_writer(guest, "test-secret"):
            guest.run_script("systemctl kill --signal KILL tidemark-attach")

        start_time = time.monotonic()
        deployment.run_admin_command("tidemark failover db --yes")
        guest.run_script("tidemark attach --host db1")
        print(f"volume_count={SMALL_VOLUME_COUNT} failover_and_attach_seconds={time.monotonic() - start_time:.1f}")
        assert len(guest.run_script("ls /dev/tidemark/v*").split()) == SMALL_VOLUME_COUNT
        for name, signal_number in [("test-secret", signal.SIGSTOP), ("v0", signal.SIGSTOP), ("v0", signal.SIGKILL)]:
            wait_until(
                lambda: not any(
                    group["degraded"] for group in deployment.run_admin_command("tidemark group list")["groups"]
                ),
                "two copies of every group",
            )
            with run_writer(guest, name):
                appliance = deployment.get_appliance(wait_for_server_address(guest, name))
                appliance.send_signal(signal_number)
                wait_for_rounds(guest, name)
                appliance.send_signal(signal.SIGCONT)
        path = get_device(guest, "test-secret")["device"]
        deployment.run_admin_command(f"tidemark image close {image} --force")
        # The supervisor can invalidate the device first, which removes its link and sets its size to 0.
        guest.run_script(f'while [ "$(dd if={path} count=1 iflag=direct | wc -c)" = 512 ]; do sleep 0.1; done')
        assert_script_fails(guest, f"dd if=/dev/zero of={path} count=1 oflag=direct", "Input/output|No space left")
        wait_until(lambda: get_device(guest, "test-secret")["state"] == "invalidated", "the invalidation")
        guest.run_script("tidemark detach --all; udevadm settle; test ! -e /dev/tidemark")
