"""Fixtures of the system tests. docs/internals/testing.md describes how to write and run them."""

import contextlib
import os
import shutil
import signal
import subprocess
import tempfile
import threading
from pathlib import Path

import pytest

from harness import Cluster
from harness.block_devices import find_missing_kernel_support
from harness.production_storage import Storage
from harness.s3_server import SERVER_PATH, S3Server

SHARED_MEMORY_DIRECTORY = Path("/dev/shm")
MINIMUM_SHARED_MEMORY_BYTES = 8 << 30
NODE_LOG_PATTERN = "*/logs/*.log"
LOG_TAIL_LINE_COUNT = 40
SANITIZER_OPTION_VARIABLES = ["ASAN_OPTIONS", "TSAN_OPTIONS", "UBSAN_OPTIONS"]
DEFAULT_CLUSTER_OPTIONS = {"volume_size": "16MiB", "splitter_buffer": "32MiB"}
LONG_TEST_FILE_NAMES = ["test_fault_harness.py", "test_postgres.py"]
LONG_TEST_STRIDE = 35

scratch_directory_key = pytest.StashKey[Path]()


def pytest_configure():
    # The nodes run in their own sessions, so only the fixtures' teardown stops them. On a loaded machine, an
    # xdist worker sometimes runs on another thread, which cannot set a handler.
    if threading.current_thread() is threading.main_thread():
        signal.signal(signal.SIGTERM, signal.default_int_handler)


def pytest_collection_modifyitems(items):
    """Starts the longest tests early, so that none runs alone at the end, but not at once: each uses several cores."""
    long_items = [item for item in items if item.path.name in LONG_TEST_FILE_NAMES]
    items[:] = [item for item in items if item not in long_items]
    for index, item in enumerate(long_items):
        items.insert(index * LONG_TEST_STRIDE, item)


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item):
    """Attaches the end of every node's log to the report of a failed test."""
    report = (yield).get_result()
    if report.failed and scratch_directory_key in item.stash:
        for path in sorted(item.stash[scratch_directory_key].glob(NODE_LOG_PATTERN)):
            if "etcd" not in path.name:
                lines = path.read_text(errors="replace").splitlines()[-LOG_TAIL_LINE_COUNT:]
                report.sections.append((str(path), "\n".join(lines)))


def choose_scratch_root():
    if directory := os.environ.get("TIDEMARK_TEST_DIRECTORY"):
        return directory
    if shutil.disk_usage(SHARED_MEMORY_DIRECTORY).free >= MINIMUM_SHARED_MEMORY_BYTES:
        return SHARED_MEMORY_DIRECTORY
    return tempfile.gettempdir()


@pytest.fixture(autouse=True)
def sanitizer_report_directory(tmp_path_factory, monkeypatch):
    """Fails the test if any process that it started, daemons included, wrote a sanitizer report."""
    directory = tmp_path_factory.mktemp("sanitizer-reports")
    for name in SANITIZER_OPTION_VARIABLES:
        monkeypatch.setenv(name, f"print_stacktrace=1:{os.environ.get(name, '')}:log_path={directory}/report")
    yield directory
    if reports := [path.read_text(errors="replace") for path in sorted(directory.iterdir())]:
        pytest.fail("\n".join(reports), pytrace=False)


def find_failed_checks(directory):
    """The nodes' last log lines from TIDEMARK_CHECK, std::terminate and sanitizers that could not open log_path."""
    return [
        f"{path}: {line}"
        for path in sorted(directory.glob(NODE_LOG_PATTERN))
        for line in path.read_text(errors="replace").splitlines()
        if ": check failed: " in line or line.startswith(("terminate called", "ERROR: Can't open file: "))
    ]


@pytest.fixture
def scratch_directory(request):
    """An empty directory whose path is short enough for Unix sockets. Fails the test if a node in it aborted."""
    directory = Path(tempfile.mkdtemp(prefix="tidemark-test-", dir=choose_scratch_root()))
    request.node.stash[scratch_directory_key] = directory
    yield directory
    failed_checks = find_failed_checks(directory)
    if os.environ.get("TIDEMARK_KEEP_TEST_DIRECTORIES"):
        print(f"kept directory={directory}")
    else:
        shutil.rmtree(directory)
    assert not failed_checks


@pytest.fixture
def start_cluster(scratch_directory):
    """A function that takes the options of `cluster up`, such as hosts=3 or mode="sync", and returns a Cluster."""
    with contextlib.ExitStack() as exit_stack:

        def start_new_cluster(binary_path=None, **options):
            directory = Path(tempfile.mkdtemp(prefix="cluster-", dir=scratch_directory))
            cluster = exit_stack.enter_context(Cluster(directory, binary_path))
            cluster.start_cluster(**(DEFAULT_CLUSTER_OPTIONS | options))
            return cluster

        yield start_new_cluster


@pytest.fixture
def cluster(start_cluster):
    """One asynchronous group of 2 hosts with 2 volumes of 16 MiB each, and 2 appliances per site."""
    return start_cluster()


@pytest.fixture
def mount_small_disk(scratch_directory):
    """A function that replaces a directory with an empty 256 MiB file system."""
    mount_points = []

    def mount_tmpfs(directory):
        if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=256M,mode=700", "tmpfs", directory]).returncode != 0:
            pytest.skip("mounting a tmpfs is not permitted; recovery_test covers full disks on a simulated one")
        mount_points.append(directory)

    yield mount_tmpfs
    for directory in mount_points:
        subprocess.run(["umount", "--lazy", directory], check=True)


@pytest.fixture
def storage(scratch_directory):
    """Creates loop devices and mounts for production volumes."""
    if reason := find_missing_kernel_support():
        pytest.skip(reason)
    with Storage(scratch_directory) as new_storage:
        yield new_storage


@pytest.fixture
def small_cluster(start_cluster):
    """One asynchronous group of host0, with the volume host0-vol0 of 4 MiB, and 1 appliance per site."""
    return start_cluster(hosts=1, volumes_per_host=1, appliances=1, volume_size="4MiB", rtt="2ms")


@pytest.fixture
def dashboard(scratch_directory):
    """A Dashboard in headless Chromium. Fails the test if the page logged a script error."""
    # Imported here, so that only the tests with this fixture require Selenium.
    from harness.browser import start_browser
    from harness.dashboard import Dashboard

    with start_browser(scratch_directory) as driver:
        page = Dashboard(driver)
        yield page
        assert page.list_script_errors() == []


@pytest.fixture
def s3_server(scratch_directory, monkeypatch):
    if not SERVER_PATH.exists():
        pytest.skip("scripts/install-s3-server has not installed a server")
    with S3Server(scratch_directory) as server:
        for name, value in server.environment.items():
            monkeypatch.setenv(name, value)
        yield server


@pytest.fixture
def archive_directory(scratch_directory):
    directory = scratch_directory / "the archive"
    directory.mkdir()
    return directory


@pytest.fixture(params=["directory", "s3"])
def archive_url(request):
    if request.param == "directory":
        return f"file://{request.getfixturevalue('archive_directory')}"
    request.getfixturevalue("s3_server")
    return "s3://archive/tidemark"
