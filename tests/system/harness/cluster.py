"""A deployment started by `tidemark cluster up`."""

import contextlib
import datetime
import itertools
import os
import random
import shutil
import signal
import time
from pathlib import Path
from typing import Iterator

from .checker import check_image
from .commands import CommandError, Json, run_command, run_tidemark
from .load import Load, run_load
from .processes import wait_for_suspension
from .volumes import hash_volumes
from .waiting import wait_until

DEFAULT_GROUP = "group0"
# Each deployment has its own loopback address, on which `cluster up` assigns ports above 10,080.
UNASSIGNED_PORT = 9809


def parse_point(point: str) -> tuple[int, int]:
    """Converts "TERM.INDEX" to a pair that compares in point order."""
    term, index = point.split(".")
    return int(term), int(index)


def is_offered(points: Json, point: str) -> bool:
    """Whether `point` is in one of the ranges of a `point list` result."""
    return any(parse_point(r["first"]) <= parse_point(point) <= parse_point(r["last"]) for r in points["ranges"])


def parse_time(text: str) -> float:
    """Converts an RFC 3339 time to seconds since the Unix epoch."""
    return datetime.datetime.fromisoformat(text).timestamp()


def filter_entries(entries: list[Json], fields: dict[str, object]) -> list[Json]:
    """Skips an entry that lacks one of `fields`. Raises KeyError if every entry lacks it."""
    if entries and (unknown_fields := set(fields).difference(*entries)):
        raise KeyError(f"no entry has fields={sorted(unknown_fields)}")
    return [entry for entry in entries if fields.items() <= entry.items()]


class Cluster:
    """Wraps the CLI for one deployment. As a context manager, it stops its loads and processes on exit.

    Keyword arguments named `options` become command-line options: volume_size="4MiB" is --volume-size 4MiB.
    """

    def __init__(self, directory: Path, binary_path: Path | None = None) -> None:
        self.directory = directory
        self.loads: list[Load] = []
        self.production_site = "source"  # Of the group that switch_over has moved last.
        self._binary_path = binary_path
        self._bookmark_numbers = itertools.count()

    def __enter__(self) -> "Cluster":
        return self

    def __exit__(self, *exception: object) -> None:
        for load in self.loads:
            load.__exit__()
        if self.config_path.exists():
            self.stop_cluster()

    @property
    def config_path(self) -> Path:
        return self.directory / "client.toml"

    @property
    def journal_site(self) -> str:
        return "recovery" if self.production_site == "source" else "source"

    @property
    def active_direction(self) -> str:
        return "forward" if self.production_site == "source" else "reverse"

    # Processes and the link

    def run_cluster_command(self, *arguments: object, **options: object) -> Json:
        return run_tidemark("cluster", *arguments, binary_path=self._binary_path, dir=self.directory, **options)

    def start_cluster(self, **options: object) -> Json:
        """Creates the deployment, or restarts its stopped nodes."""
        return self.run_cluster_command("up", **options)

    def stop_cluster(self) -> None:
        self.run_cluster_command("down")

    def get_status(self) -> Json:
        return self.run_cluster_command("status")

    def get_volumes(self, **fields: object) -> list[Json]:
        """The production volumes with the given field values, such as group="group1" or host="host0"."""
        field = "volumes" if self.production_site == "source" else "standby_volumes"
        return filter_entries(self.get_status()[field], fields)

    def get_nodes(self, **fields: object) -> list[Json]:
        """The nodes with the given field values, such as role="appliance", site="recovery"."""
        return filter_entries(self.get_status()["nodes"], fields)

    def get_node_names(self, **fields: object) -> list[str]:
        return [node["name"] for node in self.get_nodes(**fields)]

    def get_node(self, name: str) -> Json:
        (node,) = self.get_nodes(name=name)
        return node

    def signal_nodes(self, signal_number: int, *names: str) -> list[int]:
        """Signals the named nodes, which must be running, as simultaneously as possible. Returns their PIDs."""
        running_pids = {node["name"]: node["pid"] for node in self.get_nodes(running=True)}
        pids = [running_pids[name] for name in names]
        for pid in pids:
            os.kill(pid, signal_number)
        return pids

    def kill_nodes(self, *names: str, signal_number: int = signal.SIGKILL) -> None:
        """Returns once the processes have ended."""
        self.signal_nodes(signal_number, *names)
        wait_until(lambda: not set(names) & set(self.get_node_names(running=True)), f"the end of nodes={names}")

    def stop_nodes(self, *names: str) -> None:
        """Stops the nodes cleanly."""
        self.kill_nodes(*names, signal_number=signal.SIGTERM)

    def kill_site(self, site: str) -> None:
        self.kill_nodes(*self.get_node_names(site=site, running=True))

    def suspend_nodes(self, *names: str) -> None:
        wait_for_suspension(*self.signal_nodes(signal.SIGSTOP, *names))

    def resume_nodes(self, *names: str) -> None:
        self.signal_nodes(signal.SIGCONT, *names)

    def start_nodes(self, *names: str) -> None:
        for name in names:
            self.run_cluster_command("start-node", name)

    def start_stopped_nodes(self) -> None:
        """Like start_cluster, but does not wait for healthy groups."""
        for role in ["link", "etcd", "appliance", "splitter"]:
            self.start_nodes(*self.get_node_names(role=role, running=False))

    def set_watermark_rate(self, watermarks_per_second: int) -> None:
        """Restarts the source appliances with this setting. A low one paces a small site like a large one."""
        for node in self.get_nodes(role="appliance", site="source"):
            config_path = Path(node["config"])
            config_path.write_text(f"watermark_rate = {watermarks_per_second}\n{config_path.read_text()}")
            self.stop_nodes(node["name"])
            self.start_nodes(node["name"])

    def set_link(self, **options: object) -> None:
        """Takes down=True, up=True, rtt="40ms" and bandwidth="1MB/s"."""
        self.run_cluster_command("link", **options)

    def save_data_directory(self, name: str) -> Path:
        """Copies a stopped or suspended node's data directory, for replace_data_directory."""
        data_directory = Path(self.get_node(name)["data_directory"])
        saved_directory = self.directory / f"saved-{name}-{random.getrandbits(32)}"
        # etcd preallocates 128 MB. Copying those bytes would suspend a node for longer than its failure detection.
        run_command("cp", "--archive", "--sparse=always", data_directory, saved_directory)
        return saved_directory

    def replace_data_directory(self, name: str, saved_directory: Path | None = None) -> None:
        """Replaces a stopped node's data directory with a saved copy, or empties it."""
        data_directory = Path(self.get_node(name)["data_directory"])
        shutil.rmtree(data_directory)
        if saved_directory:
            shutil.copytree(saved_directory, data_directory)
        else:
            data_directory.mkdir()

    def read_log(self, name: str) -> str:
        return Path(self.get_node(name)["log"]).read_text(errors="replace")

    # Administration

    def run_admin_command(self, *arguments: object, **options: object) -> Json:
        """Runs any administration command, such as run_admin_command("rollback", "group0", at=point, yes=True)."""
        return run_tidemark(*arguments, binary_path=self._binary_path, config=self.config_path, **options)

    def get_group_status(self, group: str = DEFAULT_GROUP, site: str | None = None) -> Json:
        return self.run_admin_command("group", "status", group, site=site)

    def wait_for_group_status(
        self, group: str = DEFAULT_GROUP, site: str | None = None, timeout_seconds: float = 120, **fields: object
    ) -> Json:
        """Waits until the status has the given field values, such as state="replicating", degraded=False."""
        statuses: list[Json] = []

        def get_matching_statuses() -> list[Json]:
            statuses[:] = [self.get_group_status(group, site)]
            return [status for status in statuses if fields.items() <= status.items()]

        try:
            return wait_until(get_matching_statuses, f"{fields} in group={group}", timeout_seconds)[0]
        except TimeoutError as error:
            error.add_note(f"last status: {statuses}")
            raise

    def set_bandwidth_limit(self, bytes_per_second: int, group: str = DEFAULT_GROUP) -> None:
        """Returns once the source site has the limit. `group update` waits only for the recovery site."""
        self.run_admin_command("group", "update", group, bandwidth_limit=f"{bytes_per_second}B/s")
        self.wait_for_group_status(group, site="source", bandwidth_limit_bytes_per_second=bytes_per_second)

    def list_points(self, group: str = DEFAULT_GROUP) -> Json:
        return self.run_admin_command("point", "list", group)

    def list_writes(self, after: str, limit: int, group: str = DEFAULT_GROUP) -> Json:
        return self.run_admin_command("point", "writes", group, after=after, limit=limit)

    def sample_points(self, point_count: int, after: str = "0.0", group: str = DEFAULT_GROUP) -> list[str]:
        """Draws offered points later than `after` uniformly, with replacement, and returns them in order."""
        ranges = []
        for entry in self.list_points(group)["ranges"]:
            after_term, after_index = parse_point(after)
            term, first_index = max(parse_point(entry["first"]), (after_term, after_index + 1))
            if (term, first_index) <= parse_point(entry["last"]):
                ranges.append((term, range(first_index, parse_point(entry["last"])[1] + 1)))
        choices = random.choices(ranges, [len(indexes) for _, indexes in ranges], k=point_count)
        return sorted((f"{term}.{random.choice(indexes)}" for term, indexes in choices), key=parse_point)

    def create_bookmark(self, name: str | None = None, group: str = DEFAULT_GROUP, **options: object) -> Json:
        name = name or f"bookmark{next(self._bookmark_numbers)}"
        return self.run_admin_command("bookmark", "create", group, name, **({"timeout": "120s"} | options))

    @contextlib.contextmanager
    def open_image(self, at: str = "latest", group: str = DEFAULT_GROUP, **options: object) -> Iterator[Json]:
        """Yields the result of `image open`, and closes the image afterwards."""
        image = self.run_admin_command("image", "open", group, at=at, **options)
        try:
            yield image
        except BaseException:
            with contextlib.suppress(CommandError):  # The original failure is the one to report.
                self.run_admin_command("image", "close", image["image"])
            raise
        self.run_admin_command("image", "close", image["image"])

    def fail_over(self, group: str = DEFAULT_GROUP, **options: object) -> Json:
        return self.run_admin_command("failover", group, yes=True, **options)

    def switch_over(self, group: str = DEFAULT_GROUP, **options: object) -> Json:
        """Afterwards get_volumes and the loads use the hosts of the new production site."""
        result = self.run_admin_command("switchover", group, yes=True, **options)
        self.production_site = result["production_site"]
        return result

    def wait_for_switchover_readiness(self, group: str = DEFAULT_GROUP, timeout_seconds: float = 120) -> Json:
        return self.wait_for_group_status(group, None, timeout_seconds, switchover_ready=True)

    # Load and verification

    def start_load(self, volumes: list[Json] | None = None, **options: object) -> Load:
        """Starts a Load on `volumes` (default: all production volumes) and appends it to `loads`."""
        load = Load(self.directory, volumes or self.get_volumes(), **options)
        self.loads.append(load)
        return load

    def run_load(self, volumes: list[Json] | None = None, **options: object) -> Load:
        """Like start_load, but waits for the end (pass `count`, `duration` or `fill`) and tolerates no failure."""
        self.loads.append(run_load(self.directory, volumes or self.get_volumes(), **options))
        return self.loads[-1]

    def hash_production(self) -> dict[str, str]:
        return hash_volumes({"volumes": self.get_volumes()})

    def hash_point(self, at: str, group: str = DEFAULT_GROUP, **options: object) -> dict[str, str]:
        with self.open_image(at, group, **options) as image:
            return hash_volumes(image)

    def hash_new_point(self, group: str = DEFAULT_GROUP, hold: str | None = None) -> dict[str, str]:
        return self.hash_point(self.create_bookmark(group=group, hold=hold)["point"], group)

    def write_and_bookmark(self, write_count: int = 500) -> tuple[str, dict[str, str]]:
        """Writes to the production volumes, and returns a new point and their hashes."""
        self.run_load(count=write_count)
        return self.create_bookmark()["point"], self.hash_production()

    def check_point(self, at: str = "latest", group: str = DEFAULT_GROUP, **options: object) -> Json:
        """Opens an image and checks it against all of `loads`; `options` are those of check_image."""
        with self.open_image(at, group) as image:
            return check_image(image, self.loads, **options)

    def check_replication(self, group: str = DEFAULT_GROUP, hold: str | None = None, **options: object) -> Json:
        """Checks that a new bookmark holds every write acknowledged so far. The loads may still be running.

        Pass `hold` if trimming could pass the bookmark before its image is open.
        """
        start_ns = time.monotonic_ns()
        point = self.create_bookmark(group=group, hold=hold)["point"]
        return self.check_point(point, group, acknowledged_before_ns=start_ns, **options)
