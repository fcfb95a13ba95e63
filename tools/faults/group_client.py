"""Operations on one group that outlast faults."""

import collections
import concurrent.futures
import contextlib
import functools
import hashlib
import os
import subprocess
import time
from pathlib import Path
from typing import Callable, ContextManager, Iterator, TypeVar

import nbd  # type: ignore[import]

from harness import Cluster, CommandError, Json, connect_nbd, wait_until
from harness.volumes import READER_COUNT

from .report import Report, Violation, log_event
from .working_set import EXTENT_BYTES, PART_EXTENT_COUNT, WorkingSet

Result = TypeVar("Result")

EXIT_STATUS_NOT_OFFERED = 3
RETRY_INTERVAL_SECONDS = 0.5
# Several times the longest injected fault. An operation that fails for longer is a failure to heal.
AVAILABILITY_TIMEOUT_SECONDS = 180


class PointNotOfferedError(Exception):
    """A command exited with EXIT_STATUS_NOT_OFFERED."""


class ImageRevokedError(Exception):
    """The recovery site revoked a test image because a disk is full."""


def hash_part(part: WorkingSet, copy_directory: Path | None, image: Json) -> dict[str, bytes]:
    def hash_volume(volume: Json) -> tuple[str, bytes]:
        digest = hashlib.sha256()
        with connect_nbd(volume["nbd_uri"]) as handle, contextlib.ExitStack() as stack:
            if copy_directory:
                descriptor = os.open(copy_directory / volume["name"], os.O_WRONLY | os.O_CREAT, 0o600)
                stack.callback(os.close, descriptor)
            for offset in part.offsets:
                digest.update(content := handle.pread(EXTENT_BYTES, offset))
                if copy_directory:
                    os.pwrite(descriptor, content, offset)
        return volume["name"], digest.digest()

    with concurrent.futures.ThreadPoolExecutor(READER_COUNT) as executor:
        return dict(executor.map(hash_volume, image["volumes"]))


class GroupClient:
    """Loads and checks use `working_set` of each volume. Thread-safe."""

    def __init__(
        self,
        cluster: Cluster,
        group: str,
        report: Report,
        working_set: WorkingSet,
        sample_extent_count: int = PART_EXTENT_COUNT,
    ) -> None:
        self.working_set = working_set
        self._sample_extent_count = sample_extent_count
        self.cluster = cluster
        self.group = group
        self.report = report

    def draw_sample(self) -> "GroupClient":
        """Returns a client for a random part of the working set."""
        return GroupClient(
            self.cluster, self.group, self.report, self.working_set.draw_sample(self._sample_extent_count)
        )

    def retry_operation(self, description: str, operation: Callable[[], Result]) -> Result:
        """Repeats `operation` while it fails in a way that a fault can explain."""
        start_time = time.monotonic()
        while True:
            try:
                result = operation()
                self.report.record_maximum("longest_operation_seconds", time.monotonic() - start_time)
                return result
            except (CommandError, nbd.Error, subprocess.TimeoutExpired) as error:
                if isinstance(error, CommandError) and error.exit_status == EXIT_STATUS_NOT_OFFERED:
                    raise PointNotOfferedError(error.message) from error
                message = error.message.strip() if isinstance(error, CommandError) else str(error)
                if time.monotonic() - start_time > AVAILABILITY_TIMEOUT_SECONDS:
                    raise TimeoutError(f"{description} failed for {AVAILABILITY_TIMEOUT_SECONDS} s: {message}")
                log_event(f"retry operation={description!r} error={message!r}")
            time.sleep(RETRY_INTERVAL_SECONDS)

    def run_command(self, *arguments: object, **options: object) -> Json:
        description = " ".join(map(str, arguments))
        return self.retry_operation(description, lambda: self.cluster.run_admin_command(*arguments, **options))

    def get_journal_status(self) -> Json:
        """Makes one attempt."""
        return self.cluster.get_group_status(self.group, self.cluster.journal_site)

    def list_points(self) -> Json:
        return self.run_command("point", "list", self.group)

    def list_salvages(self) -> list[Json]:
        """Waits until the list is not marked as incomplete."""

        def get_complete_list() -> Json | None:
            result = self.cluster.run_admin_command("salvage", "list", self.group)
            return None if result.get("list_unconfirmed") else result

        return list(wait_until(get_complete_list, "the salvage images", AVAILABILITY_TIMEOUT_SECONDS)["salvages"])

    def delete_object(self, *arguments: object) -> None:
        """Runs a deleting command. An earlier attempt with an unknown outcome may have succeeded."""

        def attempt_deletion() -> None:
            try:
                self.cluster.run_admin_command(*arguments, yes=True)
            except CommandError as error:
                if error.code != "not_found":
                    raise

        self.retry_operation(" ".join(map(str, arguments)), attempt_deletion)

    def close_all_images(self) -> None:
        """Also closes the images whose `image open` had an unknown outcome."""
        for image in self.run_command("image", "list", self.group)["images"]:
            self.delete_object("image", "close", image["image"])

    def open_image(self, at: str, **options: object) -> ContextManager[Json]:
        return self._close_on_exit(self.run_command("image", "open", self.group, at=at, **options))

    def use_held_point(self, at: str, use: Callable[[Json], Result]) -> Result:
        """Returns use(image) for a test image of `at`, which must stay offered without it."""

        def attempt_use() -> Result:
            with self.open_image(at) as image:
                return use(image)

        return self.repeat_after_revocation(attempt_use)

    def repeat_after_revocation(self, check: Callable[[], Result]) -> Result:
        """`check` opens its own test images, which a full disk may revoke."""
        deadline = time.monotonic() + AVAILABILITY_TIMEOUT_SECONDS
        while True:
            try:
                return check()
            except ImageRevokedError:
                self.report.add_count("revoked_images")
                if time.monotonic() > deadline:
                    raise

    def open_salvage(self, salvage_id: str) -> ContextManager[Json]:
        return self._close_on_exit(self.run_command("salvage", "open", self.group, salvage_id))

    @contextlib.contextmanager
    def _close_on_exit(self, image: Json) -> Iterator[Json]:
        try:
            yield image
        finally:
            self.delete_object("image", "close", image["image"])

    def refresh_uris(self, image: Json) -> None:
        """Updates a test image or a failover result, whose URIs change when an appliance is lost."""
        if "image" in image:
            images = self.cluster.run_admin_command("image", "list", self.group)["images"]
            current_image = next((entry for entry in images if entry["image"] == image["image"]), None)
            if current_image is None:
                raise Violation(f"`image list` omits the open image={image['image']}")
            if current_image.get("revoked"):
                raise ImageRevokedError(image["image"])
            image["volumes"] = current_image["volumes"]
        elif "point" in image:
            image["volumes"] = self.get_journal_status()["volumes"]

    def read_images(self, read: Callable[..., Result], *images: Json) -> Result:
        """Returns read(*images), with current URIs. Each is a test image, a failover result or production."""

        def attempt_read() -> Result:
            for image in images:
                self.refresh_uris(image)
            return read(*images)

        return self.retry_operation(f"read points={[image.get('point') for image in images]}", attempt_read)

    def hash_image(self, image: Json, copy_directory: Path | None = None) -> dict[str, str]:
        """Also copies the working set to sparse files in `copy_directory`, if there is one."""
        digests: dict[str, bytes] = collections.defaultdict(bytes)
        for part in self.working_set.list_parts():
            for name, digest in self.read_images(functools.partial(hash_part, part, copy_directory), image).items():
                digests[name] += digest
        return {name: hashlib.sha256(digest).hexdigest() for name, digest in digests.items()}

    def confirm_stopped_clients(self, production: Json) -> None:
        """A splitter keeps a client that has lost a connection. This makes one attempt."""
        for volume in production["volumes"]:
            with connect_nbd(volume["nbd_uri"].replace("?", "@forget_clients=1?")):
                pass

    def readmit_clients(self, production: Json) -> None:
        """After a restore. The connection of a stale client that was cut off can outlast a confirmation."""

        def attempt_readmission() -> None:
            self.confirm_stopped_clients(production)
            for volume in production["volumes"]:
                with connect_nbd(volume["nbd_uri"]) as handle:
                    handle.flush()

        self.retry_operation("readmit clients", attempt_readmission)

    def flush_volumes(self, image: Json) -> None:
        def attempt_flush(current_image: Json) -> None:
            for volume in current_image["volumes"]:
                with connect_nbd(volume["nbd_uri"]) as handle:
                    handle.flush()

        self.read_images(attempt_flush, image)

    def save_image(self, image: Json, directory: Path) -> Json:
        """Copies `image` to `directory`, and returns it with its `hashes`, in a form that tidemark-check accepts."""
        directory.mkdir(parents=True)
        hashes = self.hash_image(image, directory)
        return {"volumes": [{"name": name, "path": str(directory / name)} for name in hashes], "hashes": hashes}
