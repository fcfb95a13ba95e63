"""The drill of docs/drill.md: PostgreSQL on Debian's kernel and systemd, from protection to failback."""

import pytest

from harness import wait_until
from harness.commands import REPOSITORY_DIRECTORY
from harness.guest_deployment import GuestDeployment, find_missing_guest_support
from test_attach import wait_for_server_address

pytestmark = [
    pytest.mark.skipif(bool(reason := find_missing_guest_support()), reason=reason or ""),
    pytest.mark.timeout(3600),
]

INVENTORY = """[[host]]
name = "db1"
volume = [
  { name = "data", path = "/dev/disk/by-id/virtio-data", state_path = "/var/lib/tidemark/splitter/data.state" },
  { name = "wal", path = "/dev/disk/by-id/virtio-wal", state_path = "/var/lib/tidemark/splitter/wal.state" },
]

[[attacher]]
name = "standby1"
groups = ["db"]
"""

CREATE_DATABASE = """
for name in data wal; do
  mkfs.ext4 -q -b 4096 /dev/disk/by-id/virtio-$name
  mkdir /srv/$name
  echo "UUID=$(blkid -o value -s UUID /dev/disk/by-id/virtio-$name) /srv/$name ext4 defaults 0 2" >>/etc/fstab
  mount /dev/disk/by-id/virtio-$name /srv/$name
  chown postgres /srv/$name
done
pg_createcluster 15 main --datadir /srv/data/main -o shared_buffers=8MB -o max_wal_size=16MB --start -- \
  --waldir /srv/wal/main --wal-segsize 1 --data-checksums --no-sync
runuser -u postgres -- psql -c 'create table ledger (id int primary key, payload text)'
"""

APPEND_ROW = (
    "insert into ledger select n, repeat(md5(n::text), 20) from (select coalesce(max(id), 0) + 1 n from ledger) t;"
)


def check_documented(text):
    pages = [(REPOSITORY_DIRECTORY / "docs" / name).read_text() for name in ["attaching.md", "drill.md"]]
    assert f"\n{text.strip()}\n" in "".join(pages)
    return text


def run_documented(guest, *lines):
    return guest.run_script("cd /root\n" + check_documented("\n".join(lines)))


def query_number(guest, query):
    return int(guest.run_script("runuser -u postgres -- /usr/lib/postgresql/15/bin/psql -At", query.encode()))


def start_transactions(guest):
    """The service fails at the first error, and also when the server restarts."""
    command = "/usr/lib/postgresql/15/bin/pgbench --no-vacuum --time 86400 --rate 100 --file /run/append.sql"
    guest.run_script(
        f"cat >/run/append.sql; chmod a+r /run/append.sql; systemd-run --unit load --uid postgres {command}",
        APPEND_ROW.encode(),
    )


def wait_for_transactions(guest):
    """Returns the number of committed rows, once it has grown."""

    def count_rows():
        return query_number(guest, "select count(*) from ledger")

    expected_row_count = count_rows() + 50
    wait_until(lambda: count_rows() >= expected_row_count, "further transactions")
    guest.run_script("systemctl is-active load")
    return expected_row_count


def verify_database(guest):
    """Checks that the rows are intact and consecutive, and that the kernel has seen no error. Returns their count."""
    rows = "select *, row_number() over (order by id) expected_id from ledger"
    condition = "id <> expected_id or payload <> repeat(md5(id::text), 20)"
    assert query_number(guest, f"select count(*) from ({rows}) t where {condition}") == 0
    assert not [line for line in guest.run_script("dmesg").splitlines() if "I/O error" in line or "fs error" in line]
    return query_number(guest, "select count(*) from ledger")


def protect_database(deployment, host):
    run_documented(
        host,
        "systemctl stop postgresql@15-main",
        "umount /srv/data /srv/wal",
        "sh install.sh",
        "tidemark attach --all",
        r"sed -i -E '\,\s/srv/(data|wal)\s,d' /etc/fstab",
        "echo '/dev/tidemark/data /srv/data ext4 _netdev,nofail,x-systemd.device-timeout=0 0 2' >>/etc/fstab",
        "echo '/dev/tidemark/wal /srv/wal ext4 _netdev,nofail,x-systemd.device-timeout=0 0 2' >>/etc/fstab",
        "mkdir -p /etc/systemd/system/postgresql@.service.d",
        r"printf '[Unit]\nRequiresMountsFor=/srv/data /srv/wal\n' >/etc/systemd/system/postgresql@.service.d/srv.conf",
        "systemctl daemon-reload",
        "systemctl start postgresql@15-main",
    )
    deployment.create_group(check_documented("tidemark group create db db1 --journal-size 512MiB"))


def reboot_host(host):
    row_count = verify_database(host)
    host.run_script("echo unflushed >/srv/data/marker")
    host.reboot_machine()
    assert host.run_script("systemctl is-system-running --wait || systemctl --failed") == "running\n"
    assert host.run_script("cat /srv/data/marker") == "unflushed\n"
    assert verify_database(host) >= row_count
    assert "not properly shut down" not in host.run_script("cat /var/log/postgresql/*.log")
    uuid = host.run_script("blkid -o value -s UUID /dev/tidemark/data").strip()
    assert host.run_script(f"findfs UUID={uuid}") == host.run_script("realpath /dev/tidemark/data")
    assert uuid not in host.run_script("udevadm info --query=symlink /dev/disk/by-id/virtio-data")


def upgrade_splitter(host):
    wait_for_transactions(host)
    run_documented(host, "dpkg --install tidemark_*.deb", "systemctl restart tidemark-splitter tidemark-attach")
    wait_for_transactions(host)


def start_standby(standby):
    run_documented(
        standby,
        "tidemark attach --host db1",
        "mount --mkdir /dev/tidemark/data /srv/data",
        "mount --mkdir /dev/tidemark/wal /srv/wal",
        "systemctl start postgresql@15-main",
    )


def fail_back(deployment, host, standby):
    stop_database = ["systemctl stop postgresql@15-main", "systemctl stop srv-data.mount srv-wal.mount"]
    run_documented(host, *stop_database, "tidemark detach --all --force")
    host.run_script("dmesg --clear")  # The fenced volumes have refused the old database's writes.
    run_documented(standby, *stop_database, "tidemark detach --all")
    deployment.run_admin_command(check_documented("tidemark failback db --yes"))
    run_documented(host, "tidemark attach --all", "systemctl start postgresql@15-main")


def test_database_survives_reboot_upgrade_failover_and_failback(scratch_directory):
    with GuestDeployment(scratch_directory, check_documented(INVENTORY)) as deployment:
        host, standby = deployment.start_machines(db1=["data", "wal"], standby1=[])
        host.run_script(CREATE_DATABASE)
        configuration = host.run_script("tar --create --directory /etc postgresql | base64")
        standby.run_script(
            "base64 --decode | tar --extract --directory /etc; sh /root/install.sh", configuration.encode()
        )
        protect_database(deployment, host)
        start_transactions(host)
        wait_for_transactions(host)
        reboot_host(host)
        start_transactions(host)
        upgrade_splitter(host)
        replicated_row_count = verify_database(host)
        deployment.run_admin_command("tidemark bookmark create db replicated --timeout 240s")

        host.run_script("sync --file-system /")
        host.cut_power()
        deployment.kill_site("source")
        deployment.run_admin_command(check_documented("tidemark failover db --yes"))
        start_standby(standby)
        assert verify_database(standby) >= replicated_row_count
        start_transactions(standby)
        wait_for_transactions(standby)
        deployment.get_appliance(wait_for_server_address(standby, "wal")).kill()
        wait_for_transactions(standby)

        host.power_on()
        deployment.start_site("source")
        standby.run_script("systemctl stop load")
        final_row_count = verify_database(standby)
        host.run_script("systemctl start tidemark-splitter tidemark-attach")  # Waits for the boot.
        fail_back(deployment, host, standby)
        assert verify_database(host) == final_row_count
        start_transactions(host)
        wait_for_transactions(host)
        assert deployment.run_admin_command("tidemark verify db")["ok"]
        verify_database(host)
