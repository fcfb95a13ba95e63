"""Runs every shell block of docs/guides. They take too long for CI, so they need TIDEMARK_TEST_GUIDES=1."""

import contextlib
import json
import os
import re
import shutil

import pytest

from harness import get_binary_path, run_command, wait_until
from harness.commands import REPOSITORY_DIRECTORY
from harness.generated_deployment import create_network_namespace, format_appliance, generate_files, start_machine
from harness.guest import build_guest_variant
from harness.guest_deployment import GuestDeployment, find_missing_guest_support
from test_drill import CREATE_DATABASE, INVENTORY, protect_database

SKIP_REASON = (
    find_missing_guest_support() if os.environ.get("TIDEMARK_TEST_GUIDES") else "TIDEMARK_TEST_GUIDES is unset"
)
pytestmark = [pytest.mark.skipif(bool(SKIP_REASON), reason=SKIP_REASON or ""), pytest.mark.timeout(3600)]

ADMIN_CONFIG_PATH = "output/people/admin/client.toml"
AS_ADMINISTRATOR = "export TIDEMARK_CONFIG=/root/admin/client.toml\n"
LIBVIRT_PACKAGES = "apparmor\nlibvirt-daemon-system\nlibvirt-clients\nqemu-system-x86\nqemu-utils\n"

# The nested guest is a boot sector. It increments the first byte of the next sector through the BIOS, and halts.
BOOT_CODE = bytes.fromhex("31c0 8ed8 8ec0 bb007e b90200 ba8000 b80102 cd13 fe07 b80103 cd13 fa f4")
BOOT_SECTOR = BOOT_CODE.ljust(510, b"\0") + b"\x55\xaa"
CREATE_NESTED_GUEST = """
cat >/tmp/web1.raw; truncate --size 16M /tmp/web1.raw
qemu-img convert -O qcow2 /tmp/web1.raw /var/lib/libvirt/images/web1.qcow2
virsh define /dev/stdin <<'END'
<domain type='qemu'>
  <name>web1</name><memory unit='MiB'>16</memory><os><type>hvm</type></os>
  <devices>
    <disk type='file'>
      <driver type='qcow2'/><source file='/var/lib/libvirt/images/web1.qcow2'/><target dev='vda' bus='virtio'/>
    </disk>
    <controller type='usb' model='none'/><memballoon model='none'/>
  </devices>
</domain>
END
virsh autostart web1
"""

FILE_SERVER_INVENTORY = """[[host]]
name = "files1"
volume = [{ name = "data", path = "/dev/disk/by-id/virtio-data", state_path = "/var/lib/tidemark/splitter/data.state" }]

[[attacher]]
name = "clean1"
groups = ["files"]
"""
CREATE_FILES = """
mkfs.ext4 -q /dev/tidemark/data; mount --mkdir /dev/tidemark/data /srv/files; cd /srv/files
head -c 20M /dev/urandom | split --bytes 1M; sync --file-system .
"""
OVERWRITE_FILES = """
for path in /srv/files/x*; do
  mv $path $path.locked; sync --file-system $path.locked
  dd if=/dev/urandom of=$path.locked bs=1M count=1 conv=notrunc,fsync
done
"""
HASH_FILES = "sha256sum /srv/files/x*"


class Guide:
    """As a context manager, it checks on exit that every shell block was taken."""

    def __init__(self, name):
        self.text = (REPOSITORY_DIRECTORY / "docs" / "guides" / f"{name}.md").read_text()
        self.scripts = self.list_blocks("sh")

    def __enter__(self):
        return self

    def __exit__(self, exception_type, *details):
        assert exception_type or self.scripts == []

    def list_blocks(self, language):
        return re.findall(rf"^```{language}\n(.*?)^```", self.text, re.DOTALL | re.MULTILINE)

    def take_script(self):
        return "cd /root\n" + self.scripts.pop(0)


def run_admin_script(config_path, command_prefix, script):
    """Runs `script` outside the guests."""
    environment = [f"TIDEMARK_CONFIG={config_path}", f"PATH={get_binary_path('tidemark').parent}:{os.environ['PATH']}"]
    return run_command(*command_prefix, "env", *environment, "sh", "-ec", script, timeout_seconds=300)


def read_guest_time(guest):
    """A group's only host is its sequencer, so the points have the times of its clock, which has no NTP here."""
    return guest.run_script("date --utc +%FT%T.%6NZ").strip()


def wait_for_boot_count(hypervisor, expected_count):
    command = "dd if=/dev/tidemark/web1 iflag=direct skip=1 count=1 status=none | od -An -tu1 -N1"
    script = f"until (($({command}) >= {expected_count})); do sleep 3; done; {command}"
    assert int(hypervisor.run_script(script)) == expected_count


def test_libvirt_guest_is_rolled_back_and_failed_over(scratch_directory, monkeypatch):
    image_directory = build_guest_variant("libvirt", lambda packages: packages + LIBVIRT_PACKAGES)
    monkeypatch.setattr("harness.guest.build_guest_image", lambda: image_directory)
    with Guide("libvirt") as guide, GuestDeployment(scratch_directory, guide.list_blocks("toml")[0]) as deployment:
        host, standby = deployment.start_machines(1024, kvm1=[], kvm2=[])
        host.run_script(CREATE_NESTED_GUEST, BOOT_SECTOR)
        standby.run_script("sh /root/install.sh")
        host.copy_directory(scratch_directory / "output/people/admin", "/root/admin")
        host.run_script("cat >/root/disk.xml", guide.list_blocks("xml")[0].encode())
        for _ in range(2):
            host.run_script(guide.take_script())
        host.run_script(AS_ADMINISTRATOR + guide.take_script())
        standby.run_script("cat >/root/web1.xml", host.run_script("cat /root/web1.xml").encode())

        wait_for_boot_count(host, 1)
        # The nested guest has no agent.
        host.run_script(AS_ADMINISTRATOR + re.sub("domfs(freeze|thaw)", "domstate", guide.take_script()))
        host.run_script("systemctl restart tidemark-splitter")
        for boot_count in [2, 3]:
            host.run_script("virsh reset web1")
            wait_for_boot_count(host, boot_count)
        host.run_script(AS_ADMINISTRATOR + guide.take_script())
        wait_for_boot_count(host, 2)

        host.run_script("virsh destroy web1")
        host.reboot_machine()
        host.run_script("until virsh domstate web1 | grep running; do sleep 5; done")
        wait_for_boot_count(host, 3)
        deployment.run_admin_command("tidemark bookmark create web replicated --timeout 240s")
        host.cut_power()
        deployment.kill_site("source")
        run_admin_script(scratch_directory / ADMIN_CONFIG_PATH, deployment.command_prefix, guide.take_script())
        standby.run_script(guide.take_script())
        wait_for_boot_count(standby, 4)


def run_sql(guest, statements, database="shop"):
    return guest.run_script(f"runuser -u postgres -- psql -qAt -v ON_ERROR_STOP=1 {database}", statements.encode())


def test_dropped_table_is_restored_beside_newer_rows(scratch_directory):
    with Guide("restore-table") as guide, GuestDeployment(scratch_directory, INVENTORY) as deployment:
        host, standby = deployment.start_machines(db1=["data", "wal"], standby1=[])
        host.run_script(CREATE_DATABASE)
        configuration = host.run_script("tar --create --directory /etc postgresql | base64").encode()
        standby.run_script("base64 --decode | tar --extract --directory /etc; sh /root/install.sh", configuration)
        run_sql(host, "create database shop", "postgres")
        protect_database(deployment, host)
        run_sql(
            host,
            "create table orders (id serial primary key, item text);"
            "insert into orders (item) select md5(n::text) from generate_series(1, 5000) n",
        )
        checksum_query = "select md5(string_agg(orders::text, '' order by id)) from orders"
        expected_checksum = run_sql(host, checksum_query)
        good_time = read_guest_time(host)
        run_sql(host, "drop table orders; create table newer as select 1")
        deployment.run_admin_command("tidemark bookmark create db replicated --timeout 240s")

        script = guide.take_script().replace("2027-03-01T09:30:00Z", good_time)
        run_admin_script(scratch_directory / ADMIN_CONFIG_PATH, deployment.command_prefix, script)
        (image,) = deployment.run_admin_command("tidemark image list db")["images"]
        standby.run_script(guide.take_script().replace("IMAGE", image["image"]))
        assert run_sql(standby, "show listen_addresses; show max_logical_replication_workers") == "\n0\n"
        assert "5000" in standby.run_script(guide.take_script())
        host.run_script("base64 --decode >/root/orders.dump", standby.run_script("base64 /root/orders.dump").encode())
        host.run_script(guide.take_script())
        assert run_sql(host, checksum_query) == expected_checksum
        assert run_sql(host, "table newer; insert into orders default values returning id > 5000") == "1\nt\n"
        standby.run_script(guide.take_script())
        script = guide.take_script().replace("IMAGE", image["image"])
        run_admin_script(scratch_directory / ADMIN_CONFIG_PATH, deployment.command_prefix, script)


def test_files_are_served_as_before_their_encryption(scratch_directory):
    with Guide("ransomware") as guide, GuestDeployment(scratch_directory, FILE_SERVER_INVENTORY) as deployment:
        host, standby = deployment.start_machines(files1=["data"], clean1=[])
        host.run_script("sh /root/install.sh; tidemark attach --all")
        standby.run_script("sh /root/install.sh")
        standby.copy_directory(scratch_directory / "output/people/admin", "/root/admin")
        deployment.create_group("tidemark group create files files1 --journal-size 512MiB")
        standby.run_script(AS_ADMINISTRATOR + guide.take_script())
        expected_hashes = host.run_script(CREATE_FILES + HASH_FILES)
        good_time = read_guest_time(host)
        host.run_script(OVERWRITE_FILES)
        deployment.run_admin_command("tidemark bookmark create files encrypted")
        host.cut_power()

        standby.run_script(AS_ADMINISTRATOR + guide.take_script())
        output = standby.run_script(AS_ADMINISTRATOR + guide.take_script().replace("6h ago", good_time))
        point = re.search(r"Last good point: (\S+)", output)[1]
        standby.run_script(AS_ADMINISTRATOR + guide.take_script().replace("POINT", point))
        assert standby.run_script(HASH_FILES) == expected_hashes


@contextlib.contextmanager
def create_bridged_namespace(bridge_prefix, address):
    """Yields a command prefix for a namespace with `address`, on the bridge in the namespace of `bridge_prefix`."""
    port = "port" + address.rpartition(".")[2]
    with create_network_namespace(f"{address}/32") as prefix:
        process_id = prefix[-1].partition("=")[2]
        link = f"{port} up master bridge0 type veth peer name eth0 netns {process_id}"
        run_command(*bridge_prefix, "ip", "link", "add", *link.split())
        run_command(*prefix, "sh", "-ec", f"ip link set eth0 up; ip route add 192.0.2.0/24 dev eth0 src {address}")
        yield prefix


def test_shipped_appliances_receive_only_the_changes(scratch_directory):
    volume_path = scratch_directory / "data.raw"
    volume_path.write_bytes(os.urandom(64 << 20))
    recovery_names = [f"recovery{index}" for index in range(3)]
    machine_directory = scratch_directory / "output/machines"
    hosts_path = scratch_directory / "hosts"
    hosts_prefix = ["unshare", "--mount", "sh", "-ec", 'mount --bind "$0" /etc/hosts; exec "$@"', str(hosts_path)]
    with Guide("seeding") as guide, contextlib.ExitStack() as exit_stack:
        inventory = 'admins = ["admin"]\n' + format_appliance("source0", "source", "192.0.2.1")
        inventory += f'[[host]]\nname = "db1"\nvolume = [{{name = "data", path = "{volume_path}"}}]\n'
        inventory += "".join(guide.list_blocks("toml")[0].replace("recovery0", name) for name in recovery_names)
        generate_files(scratch_directory, inventory)
        bridge_prefix = exit_stack.enter_context(create_network_namespace("192.0.2.1/32"))
        script = "ip link add bridge0 up type bridge; ip route add 192.0.2.0/24 dev bridge0 src 192.0.2.1"
        run_command(*bridge_prefix, "sh", "-ec", script)
        command_prefix = bridge_prefix + hosts_prefix

        def start_source_machine(name):
            return start_machine(exit_stack, machine_directory / name, command_prefix)

        def start_recovery_site(address_prefix):
            addresses = {name: f"{address_prefix}{index}" for index, name in enumerate(recovery_names)}
            hosts_path.write_text("".join(f"{address} {name}.example.com\n" for name, address in addresses.items()))
            site_stack = exit_stack.enter_context(contextlib.ExitStack())
            for name, address in addresses.items():
                prefix = site_stack.enter_context(create_bridged_namespace(bridge_prefix, address))
                shutil.rmtree(machine_directory / name / "appliance", ignore_errors=True)  # A reboot empties /run.
                appliance = start_machine(site_stack, machine_directory / name, prefix + hosts_prefix)
                site_stack.callback(appliance.wait, 60)
                site_stack.callback(appliance.terminate)
            query = "tidemark appliance list --site recovery --json"
            wait_until(lambda: run_script(query).count('"alive": true') == 3, "the recovery appliances")
            return site_stack

        def run_script(script):
            return run_admin_script(scratch_directory / ADMIN_CONFIG_PATH, command_prefix, script)

        def get_resync_bytes():
            return json.loads(run_script("tidemark group status db --json"))["resync_bytes_total"]

        recovery_site = start_recovery_site("192.0.2.1")
        start_source_machine("source0")
        host = start_source_machine("db1")
        wait_until(lambda: "db1" in run_script("tidemark host list"), "the registration of the host")
        run_script(guide.take_script())
        run_script(guide.take_script())
        wait_until(lambda: "paused" in run_script("tidemark group status db --site source"), "the pause")
        initial_resync_bytes = get_resync_bytes()
        recovery_site.close()

        uri = f"nbd+unix:///data?socket={machine_directory}/db1/splitter/nbd.sock"
        run_command("qemu-io", "-f", "raw", "-c", "write -P 7 8M 1M", uri)
        host.terminate()
        host.wait(120)
        start_source_machine("db1")
        wait_until(lambda: run_command("qemu-io", "-f", "raw", "-c", "write -P 8 32M 1M", uri), "the host's restart")
        start_recovery_site("192.0.2.2")
        run_script(guide.take_script())
        run_script(guide.take_script())
        assert 2 << 20 <= get_resync_bytes() - initial_resync_bytes <= 8 << 20


def test_status_gives_the_inputs_of_the_sizing(start_cluster):
    cluster = start_cluster(hosts=1, volumes_per_host=1)
    uri = cluster.get_volumes()[0]["nbd_uri"]
    options = (
        "--rw=randwrite --bs=8k --rate=4m --time_based --runtime=20 --refill_buffers --buffer_compress_percentage=50"
    )
    run_command("fio", "--name=load", "--ioengine=nbd", f"--uri={uri}", "--iodepth=8", *options.split())
    cluster.create_bookmark()
    with Guide("sizing") as guide:
        inputs = json.loads(run_admin_script(cluster.config_path, [], guide.take_script()))
        print(inputs)
        assert inputs["stored_share"] == pytest.approx(0.5, abs=0.1)
        status = cluster.get_group_status()
        bytes_per_day = status["journal_bytes"] / status["window_seconds"] * 86400
        assert inputs["required_journal_size_bytes"] == pytest.approx(bytes_per_day, rel=0.25)
        run_admin_script(cluster.config_path, [], guide.take_script())
    assert cluster.get_group_status()["journal_size_bytes"] == 15 * 10**12
