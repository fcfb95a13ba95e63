"""Installs the build, or packages it."""

import contextlib
import fcntl
import os
import shutil
import uuid
from pathlib import Path
from typing import Iterator

from .commands import get_binary_path, run_command

BUILD_DIRECTORY = get_binary_path("tidemark").parent
PACKAGE_DIRECTORY = BUILD_DIRECTORY / "test-package"
PACKAGING_TIMEOUT_SECONDS = 900
TEST_RUN_ID = os.environ.get("PYTEST_XDIST_TESTRUNUID") or uuid.uuid4().hex


@contextlib.contextmanager
def lock_build_directory() -> Iterator[None]:
    """Installation and packaging both generate the manual in the build directory. scripts/build takes the same lock."""
    with open(BUILD_DIRECTORY / "build.lock", "w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        yield


def run_packaging_command(*arguments: object) -> None:
    run_command(*arguments, timeout_seconds=PACKAGING_TIMEOUT_SECONDS)


def install_with_cmake(directory: Path) -> None:
    with lock_build_directory():
        run_packaging_command("cmake", "--install", BUILD_DIRECTORY, "--prefix", directory / "usr")


def build_package(directory: Path) -> Path:
    """Returns a copy of the package in `directory`. The workers of one test run share one execution of cpack."""
    directory.mkdir(parents=True, exist_ok=True)
    stamp_path = PACKAGE_DIRECTORY / TEST_RUN_ID
    with lock_build_directory():
        if not stamp_path.exists():
            shutil.rmtree(PACKAGE_DIRECTORY, ignore_errors=True)
            run_packaging_command("cpack", "--config", BUILD_DIRECTORY / "CPackConfig.cmake", "-B", PACKAGE_DIRECTORY)
            stamp_path.touch()
        (package_path,) = PACKAGE_DIRECTORY.glob("*.deb")
        return Path(shutil.copy(package_path, directory))
