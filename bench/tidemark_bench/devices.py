"""The scenarios that measure `tidemark attach`, mostly in an emulated Debian machine with two CPUs."""

import contextlib
import json
import random
import re
import subprocess
import time
import tomllib
from typing import Iterator

from harness import Json, get_binary_path, run_command, wait_until
from harness.generated_deployment import start_machine
from harness.guest import Guest
from harness.guest_deployment import GuestDeployment, format_host

from .environment import Environment, report_progress
from .recovery import measure_seconds

DEVICE_COUNT = 600
CONTROL_GROUPS = {
    "total": ".",
    "supervisor": "system.slice/tidemark-attach.service",
    "udev": "system.slice/systemd-udevd.service",
    "systemd": "init.scope",
    "journald": "system.slice/systemd-journald.service",
    "dbus": "system.slice/dbus.service",
    "logind": "system.slice/systemd-logind.service",
    "commands": "system.slice/qemu-guest-agent.service",
}
DATABASE_TRIAL_COUNT = 3
DATABASE_CLIENT_COUNTS = [1, 4]
POSTGRES_PROGRAMS = "runuser -u postgres -- /usr/lib/postgresql/15/bin"
PRODUCTION_DEVICE_COUNT = 200
RESTART_TRIAL_COUNT = 5
# Kills the splitter with a write in flight on each device, and prints the uptime at which all have completed. It is one
# process, because the end of a process takes long in emulation. System call 277 is sync_file_range.
RESTART_SCRIPT = b"""
my @devices = map { open(my $device, "+<", $_) or die; $device } glob("/dev/tidemark/*");
system("systemctl kill --signal STOP tidemark-splitter");
for (@devices) { syswrite($_, "x" x 4096); syscall(277, fileno($_), 0, 0, 2) == 0 or die; }
system("systemctl kill --signal KILL tidemark-splitter");
for (@devices) { syscall(277, fileno($_), 0, 0, 4) == 0 or die; }
open(my $uptime, "<", "/proc/uptime");
print <$uptime>;
"""


def read_cpu_seconds(guest: Guest) -> dict[str, float]:
    paths = " ".join(f"/sys/fs/cgroup/{path}/cpu.stat" for path in CONTROL_GROUPS.values())
    lines = guest.run_script(f"grep --no-filename ^usage_usec {paths}").splitlines()
    return {name: int(line.split()[1]) / 1e6 for name, line in zip(CONTROL_GROUPS, lines, strict=True)}


def measure_script(guest: Guest, script: str) -> Json:
    """Returns the duration of `script`, and the CPU seconds of each of CONTROL_GROUPS meanwhile."""
    initial_seconds = read_cpu_seconds(guest)
    duration_seconds, _ = measure_seconds(lambda: guest.run_script(script))
    cpu_seconds = {name: round(value - initial_seconds[name], 1) for name, value in read_cpu_seconds(guest).items()}
    result = {"seconds": duration_seconds, "cpu_seconds": cpu_seconds}
    report_progress(script, result)
    return result


def measure_appliance_loss(deployment: GuestDeployment, guest: Guest) -> Json:
    """Kills the appliance with the most devices. The duration is from the supervisor's log."""

    def list_servers() -> list[str]:
        devices = json.loads(guest.run_script("tidemark device list --json"))["devices"]
        return [device.get("server", "") for device in devices]

    servers = list_servers()
    server = max(servers, key=servers.count)
    read_log = "journalctl --unit tidemark-attach --cursor-file /run/cursor --output short-unix"
    guest.run_script(f"{read_log} --lines 1")
    deployment.get_appliance(server).kill()
    time.sleep(10)  # A query would compete with the supervisor for the two CPUs.
    wait_until(lambda: not {"", server} & set(list_servers()), "the reconnection of every device")
    times = [float(line.split()[0]) for line in guest.run_script(read_log).splitlines()]
    return {"device_count": servers.count(server), "seconds": round(times[-1] - times[0], 2)}


@contextlib.contextmanager
def generate_large_deployment(environment: Environment) -> Iterator[GuestDeployment]:
    """Yields a deployment, not yet started, of a host with many volumes and the attacher standby1."""
    with environment.create_directory() as directory:
        device_count = environment.cluster_overrides.get("volumes_per_host", DEVICE_COUNT)
        paths = {f"v{index}": f"{directory}/v{index}.raw" for index in range(device_count)}
        run_command("truncate", "--size=1M", *paths.values())
        inventory = format_host(paths, str(directory)) + '[[attacher]]\nname = "standby1"\ngroups = ["db"]\n'
        with GuestDeployment(directory, inventory) as deployment:
            yield deployment


def protect_and_fail_over(deployment: GuestDeployment) -> tuple[float, Json]:
    """Returns the failover's duration and result."""
    start_machine(deployment, deployment.get_machine_directory("db1"), deployment.command_prefix)
    deployment.create_group("tidemark group create db db1 --journal-size 256MiB")
    return measure_seconds(lambda: deployment.run_admin_command("tidemark failover db --yes"))


def run_many_devices(environment: Environment) -> Json:
    """One emulated machine attaches 600 failed-over volumes, and then loses one of their three appliances."""
    with generate_large_deployment(environment) as deployment:
        (guest,) = deployment.start_machines(512 + 2 * DEVICE_COUNT, standby1=[])
        guest.run_script("sh /root/install.sh; udevadm settle")
        return {
            "failover_seconds": protect_and_fail_over(deployment)[0],
            "attach": measure_script(guest, "tidemark attach --host db1; udevadm settle"),
            "appliance_loss": measure_appliance_loss(deployment, guest),
        }


def run_splitter_restart(environment: Environment) -> Json:
    """Seconds from a killed splitter's return until a write has completed on each of its 200 emulated devices."""
    device_count = environment.cluster_overrides.get("volumes_per_host", PRODUCTION_DEVICE_COUNT)
    paths = {f"v{index}": f"/srv/v{index}.raw" for index in range(device_count)}
    durations: list[float] = []
    with environment.create_directory() as directory, GuestDeployment(directory, format_host(paths)) as deployment:
        (guest,) = deployment.start_machines(512 + 4 * device_count, db1=[])
        guest.run_script(f"truncate --size 1M {' '.join(paths.values())}; chown tidemark /srv/*; sh /root/install.sh")
        deployment.create_group("tidemark group create db db1 --journal-size 256MiB")
        guest.run_script("tidemark attach --all; udevadm settle")
        for _ in range(RESTART_TRIAL_COUNT):
            deployment.run_admin_command(f"tidemark bookmark create db trial{len(durations)} --timeout 240s")
            end_seconds = float(guest.run_script("udevadm settle; perl", RESTART_SCRIPT).split()[0])
            query = "systemctl show --value --property ActiveEnterTimestampMonotonic tidemark-splitter"
            durations.append(round(end_seconds - int(guest.run_script(query)) / 1e6, 2))
    return {"device_count": device_count, "slowest_write_seconds": durations}


def run_many_proxies(environment: Environment) -> Json:
    """As many-devices, without emulation or a kernel driver. All 600 devices write, and use the lost appliance."""
    with generate_large_deployment(environment) as deployment:
        deployment.start_site("source")
        deployment.start_site("recovery")
        failover_seconds, failover = protect_and_fail_over(deployment)
        appliances = deployment.run_admin_command("tidemark appliance list --site recovery")["appliances"]
        addresses = [appliance["nbd_address"] for appliance in appliances]
        directory = deployment.get_machine_directory("standby1")
        tls = tomllib.loads((directory / "client.toml").read_text())["tls"]
        shared_fields = {
            "is_proxied": True,
            "is_test_image": False,
            "tls": {f"{name}_path": str(directory / path) for name, path in tls.items()},
        }
        names = [volume["name"] for volume in failover["volumes"]]
        specs = [
            {
                "name": name,
                "export_name": f"group/db/{name}",
                "addresses": addresses[:1] + random.sample(addresses[1:], 2),
                **shared_fields,
            }
            for name in names
        ]
        (directory / "specs.json").write_text(json.dumps(specs))
        command = [*deployment.command_prefix, str(get_binary_path("tidemark-attach-bench")), "specs.json", "state"]
        with subprocess.Popen(command, cwd=directory, stdout=subprocess.PIPE) as process:
            assert process.stdout
            result = {"failover_seconds": failover_seconds, "attach_seconds": float(process.stdout.readline())}
            time.sleep(2)
            deployment.get_appliance(addresses[0]).kill()
            return result | {"slowest_write_seconds": float(process.stdout.readline())}


def create_database(guest: Guest, name: str, device: str, port: int) -> None:
    guest.run_script(
        f"""mkfs.ext4 -q -b 4096 {device}
        mount --mkdir {device} /srv/{name}
        chown postgres /srv/{name}
        pg_createcluster 15 {name} --port {port} --datadir /srv/{name}/main -o shared_buffers=32MB \
          -o max_wal_size=32MB --start -- --wal-segsize 1 --no-sync
        {POSTGRES_PROGRAMS}/pgbench --port {port} --initialize"""
    )


def measure_transaction_rate(guest: Guest, port: int, client_count: int, duration_seconds: int) -> int:
    options = f"--builtin simple-update --protocol prepared --client {client_count} --time {duration_seconds}"
    output = guest.run_script(f"{POSTGRES_PROGRAMS}/pgbench --port {port} --no-vacuum {options}")
    return round(float(re.findall(r"tps = ([0-9.]+)", output)[0]))


def run_attached_database(environment: Environment) -> Json:
    """PostgreSQL's transactions per second in an emulated machine, on a protected and on a raw disk in turn."""
    ports = {"raw": 5432, "attached": 5433}
    inventory = format_host({"data": "/dev/disk/by-id/virtio-data"})
    with environment.create_directory() as directory, GuestDeployment(directory, inventory) as deployment:
        (guest,) = deployment.start_machines(1024, db1=["data", "raw"])
        guest.run_script("sh /root/install.sh; tidemark attach data")
        deployment.create_group("tidemark group create db db1 --journal-size 1GiB")
        create_database(guest, "raw", "/dev/disk/by-id/virtio-raw", ports["raw"])
        create_database(guest, "attached", "/dev/tidemark/data", ports["attached"])
        result: Json = {}
        for client_count in DATABASE_CLIENT_COUNTS * DATABASE_TRIAL_COUNT:
            for name, port in ports.items():
                rate = measure_transaction_rate(guest, port, client_count, round(environment.duration_seconds or 10))
                result.setdefault(f"{name}_tps_with_{client_count}_clients", []).append(rate)
        result["verified"] = deployment.run_admin_command("tidemark verify db")["ok"]
    return result
