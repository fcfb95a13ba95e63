"""Checks that a host's old disk is refused, and is not replicated over the recovery site's copy."""

from harness import Json, wait_until

from .group_client import AVAILABILITY_TIMEOUT_SECONDS, GroupClient
from .report import Violation, log_event


def list_refused_volumes(client: GroupClient, production: Json) -> list[str]:
    reasons = client.cluster.get_group_status(client.group, "source")["reasons"]
    names = [volume["name"] for volume in production["volumes"]]
    return [name for name in names if any(f"volume={name} " in text and "volume accept" in text for text in reasons)]


def check_old_disk(client: GroupClient, production: Json, expected_hashes: dict[str, str]) -> None:
    """A volume of idle `production`, which was replicated with `expected_hashes`, is being replaced by an old copy."""

    def require_expected_content(description: str, image: Json) -> None:
        if client.hash_image(image) != expected_hashes:
            raise Violation(f"an old disk has changed {description}")

    def accept_refused_volumes() -> bool:
        refused_names = list_refused_volumes(client, production)
        for name in refused_names:
            client.cluster.run_admin_command("volume", "accept", client.group, name, keep="recovery", yes=True)
        return not refused_names

    names = wait_until(
        lambda: list_refused_volumes(client, production), "the refusal of an old disk", AVAILABILITY_TIMEOUT_SECONDS
    )
    log_event(f"old_disk_refused volumes={names}")
    with client.open_image("latest") as image:
        require_expected_content(f"the latest point={image['point']}", image)
    wait_until(accept_refused_volumes, "the end of the refusal", AVAILABILITY_TIMEOUT_SECONDS)
    require_expected_content("production despite `volume accept --keep recovery`", production)
    # They would otherwise reach the group's limit in a long run.
    for entry in client.run_command("salvage", "list", client.group)["salvages"]:
        if entry["cause"] == "accept":
            client.delete_object("salvage", "delete", client.group, entry["salvage"], "--yes")
            client.report.add_count("salvage_images")
    client.report.add_count("old_disks")
