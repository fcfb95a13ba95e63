"""Checks that a failback has kept what it overwrote."""

import concurrent.futures
import contextlib

from harness import CheckError, Json
from harness.volumes import READER_COUNT

from .group_client import GroupClient
from .history import History
from .report import Violation


def check_salvages(client: GroupClient, history: History, failover_image: Json) -> None:
    """Each volume's acknowledged writes of `history` must be in one salvage image, or in `failover_image`.

    The volumes are checked separately, because hosts lose their caches independently. Deletes the salvage images.
    """
    salvages = client.list_salvages()

    def check_volumes() -> None:
        with contextlib.ExitStack() as stack:
            images = [stack.enter_context(client.open_salvage(entry["salvage"])) for entry in salvages]
            images.append(failover_image)
            with concurrent.futures.ThreadPoolExecutor(READER_COUNT) as executor:
                list(executor.map(lambda name: check_volume(history, name, images), failover_image["hashes"]))

    client.repeat_after_revocation(check_volumes)
    for entry in salvages:
        client.delete_object("salvage", "delete", client.group, entry["salvage"], "--yes")
    client.report.add_count("salvage_images", len(salvages))


def check_volume(history: History, name: str, images: list[Json]) -> None:
    errors = []
    for image in images:
        try:
            history.check_image("overwritten_volume", image, volume_name=name, all_acknowledged=True)
            return
        except (CheckError, Violation) as error:
            errors.append(error)
    raise Violation(f"the failback destroyed writes to volume={name}; image_count={len(errors)}: {errors[0]}")
