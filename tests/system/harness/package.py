"""Installs the build, or packages it."""

from pathlib import Path

from .commands import get_binary_path, run_command

BUILD_DIRECTORY = get_binary_path("tidemark").parent
# Both methods generate the manual in the build directory. scripts/build takes the same lock.
LOCK_COMMAND = ["flock", BUILD_DIRECTORY / "build.lock"]


def install_with_cmake(directory: Path) -> None:
    run_command(*LOCK_COMMAND, "cmake", "--install", BUILD_DIRECTORY, "--prefix", directory / "usr")


def build_package(directory: Path) -> Path:
    run_command(*LOCK_COMMAND, "cpack", "--config", BUILD_DIRECTORY / "CPackConfig.cmake", "-B", directory)
    (package_path,) = directory.glob("*.deb")
    return package_path
