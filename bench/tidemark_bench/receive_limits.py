"""Gives each recovery appliance a capacity of its own on one machine, by limiting the bytes that it receives."""

import contextlib
import os
import re
import sys
import threading
from typing import Iterator

from harness import Cluster, run_command

ISOLATION_VARIABLE = "TIDEMARK_BENCH_ISOLATED"
UNLIMITED_CLASS_ID = "1:0"
UNKNOWN_OWNER_CLASS_ID = "1:ffff"
# Like a disk, the limit should delay bytes and rarely drop them.
QUEUE_SECONDS = 0.5
SOCKET_POLL_SECONDS = 0.2


def enter_network_namespace() -> None:
    """Executes this program again with a loopback interface of its own. Requires root."""
    if ISOLATION_VARIABLE not in os.environ:
        os.execvpe("unshare", ["unshare", "--net", *sys.orig_argv], os.environ | {ISOLATION_VARIABLE: "1"})
    run_command("ip", "link", "set", "lo", "up")


def add_traffic_control(kind: str, arguments: str) -> None:
    run_command("tc", kind, "add", "dev", "lo", *arguments.split())


@contextlib.contextmanager
def limit_received_bytes(
    cluster: Cluster, bytes_per_second: int, shares: dict[str, float] | None = None
) -> Iterator[None]:
    """Requires enter_network_namespace. Replies on a new connection are slow until its owner has been found.

    `shares` scales the limits of the appliances that it names.
    """
    assert ISOLATION_VARIABLE in os.environ, "the machine's own loopback interface must not be limited"
    nodes = cluster.get_nodes(role="appliance", site="recovery")
    class_ids = {node["pid"]: f"1:{index + 1:x}" for index, node in enumerate(nodes)}
    rates = {class_ids[node["pid"]]: round(bytes_per_second * (shares or {}).get(node["name"], 1)) for node in nodes}
    rates[UNKNOWN_OWNER_CLASS_ID] = bytes_per_second // 2
    class_ids[cluster.get_node("link")["pid"]] = UNLIMITED_CLASS_ID
    classified_addresses: set[tuple[str, str]] = set()
    stop_event = threading.Event()

    def classify_sockets() -> None:
        for host, port, pid in re.findall(r"(?m)^[^:\n]* (\S+):(\d+) .*pid=(\d+)", run_command("ss", "-Hatnp")):
            if int(pid) in class_ids and (host, port) not in classified_addresses:
                classified_addresses.add((host, port))
                selector = f"match ip dst {host} match ip dport {port} 0xffff flowid {class_ids[int(pid)]}"
                add_traffic_control("filter", f"parent 1: protocol ip prio 1 u32 {selector}")

    def classify_periodically() -> None:
        while not stop_event.wait(SOCKET_POLL_SECONDS):
            classify_sockets()

    add_traffic_control("qdisc", "root handle 1: htb")
    for class_id, rate in rates.items():
        add_traffic_control("class", f"classid {class_id} htb rate {rate}bps burst 1m cburst 1m")
        add_traffic_control("qdisc", f"parent {class_id} bfifo limit {round(rate * QUEUE_SECONDS)}")
    classify_sockets()
    for appliance in cluster.run_admin_command("appliance", "list", site="recovery")["appliances"]:
        selector = f"match ip sport {appliance['address'].split(':')[1]} 0xffff flowid {UNKNOWN_OWNER_CLASS_ID}"
        add_traffic_control("filter", f"parent 1: protocol ip prio 2 u32 {selector}")
    thread = threading.Thread(target=classify_periodically)
    thread.start()
    try:
        yield
    finally:
        stop_event.set()
        thread.join()
        run_command("tc", "qdisc", "delete", "dev", "lo", "root")
