"""The faults of a NamespaceCluster: packet loss, and those of local_faults.py that apply."""

from . import local_faults
from .local_faults import FaultContext, FaultType
from .namespace_cluster import CLIENT_ADDRESS, NamespaceCluster


def get_cluster(context: FaultContext) -> NamespaceCluster:
    assert isinstance(context.cluster, NamespaceCluster)
    return context.cluster


def list_machines(context: FaultContext, names: list[str] | None = None) -> list[str]:
    """Returns the addresses of the named nodes, or of all."""
    return sorted(
        {node.machine for node in get_cluster(context).layout.list_nodes() if not names or node.name in names}
    )


def choose_nbd_servers(context: FaultContext) -> list[str]:
    names = context.list_names(*context.random.choice([("splitter", "source"), ("appliance", "recovery")]))
    return context.random.sample(names, context.random.choice([1, len(names)]))


def cut_off_clients(context: FaultContext, names: list[str]) -> None:
    """The load closes a connection every 2 s, so its last writes arrive after those of later connections."""
    with get_cluster(context).drop_packets([CLIENT_ADDRESS], list_machines(context, names)):
        context.hold_fault()


def partition_machines(context: FaultContext, names: list[str]) -> None:
    """Separates the machines of `names` from one or all of the others, in one or both directions. Clients reach all."""
    machines = list_machines(context, names)
    others = [address for address in list_machines(context) if address not in machines]
    others = context.random.sample(others, context.random.choice([1, len(others)]))
    senders, receivers = context.random.sample([machines, others], 2)
    with get_cluster(context).drop_packets(senders, receivers, is_symmetric=context.random.random() < 0.7):
        context.hold_fault()


NAMESPACE_FAULT_TYPES = [
    FaultType(cut_off_clients, choose_nbd_servers, 6),
    FaultType(partition_machines, local_faults.choose_any_nodes, 6),
    FaultType(local_faults.kill_nodes, local_faults.choose_any_nodes, 8),
    FaultType(local_faults.suspend_nodes, local_faults.choose_any_nodes, 3),
    FaultType(local_faults.stop_nodes, local_faults.choose_any_nodes, 2),
    FaultType(local_faults.cut_link, local_faults.choose_link, 2),
    FaultType(local_faults.empty_data_directory, local_faults.choose_recovery_appliances, 1),
    FaultType(local_faults.restore_old_data_directory, local_faults.choose_recovery_appliances, 1),
]
