"""Installs the build, or packages it."""

from pathlib import Path

from .commands import get_binary_path, run_command

BUILD_DIRECTORY = get_binary_path("tidemark").parent
# Both methods generate the manual in the build directory. scripts/build takes the same lock.
LOCK_COMMAND = ["flock", BUILD_DIRECTORY / "build.lock"]
# It includes the wait for that lock, behind the packages of all concurrent tests.
PACKAGING_TIMEOUT_SECONDS = 900


def install_with_cmake(directory: Path) -> None:
    run_command(
        *LOCK_COMMAND,
        "cmake",
        "--install",
        BUILD_DIRECTORY,
        "--prefix",
        directory / "usr",
        timeout_seconds=PACKAGING_TIMEOUT_SECONDS
    )


def build_package(directory: Path) -> Path:
    run_command(
        *LOCK_COMMAND,
        "cpack",
        "--config",
        BUILD_DIRECTORY / "CPackConfig.cmake",
        "-B",
        directory,
        timeout_seconds=PACKAGING_TIMEOUT_SECONDS
    )
    (package_path,) = directory.glob("*.deb")
    return package_path
