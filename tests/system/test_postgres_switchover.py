"""PostgreSQL on two hosts, through switchovers and lost sites, in a deployment of the installed files."""

import pytest

from harness import wait_until
from harness.block_devices import find_missing_kernel_support
from harness.packaged_sites import SITES, PackagedSites
from harness.postgres import open_database

MISSING_SUPPORT = find_missing_kernel_support()
SWITCHOVER_COUNT = 10

pytestmark = [pytest.mark.skipif(MISSING_SUPPORT is not None, reason=str(MISSING_SUPPORT)), pytest.mark.timeout(1800)]


@pytest.fixture
def sites(scratch_directory):
    """group0 has prepared standby hosts, and a database with the tables of pgbench."""
    with PackagedSites(scratch_directory / "sites", volume_size="128M") as sites:
        for site in SITES:
            sites.start_site(site)
        wait_until(lambda: len(sites.run_admin_command("host", "list")["hosts"]) == 4, "the hosts of both sites")
        creation = ["group", "create", "group0", "host0", "host1"]
        wait_until(lambda: sites.run_admin_command(*creation, journal_size="1GB", journal_copies=1), "the group")
        with open_database(scratch_directory, sites.get_volumes(), is_new=True):
            sites.run_admin_command("standby", "add", "group0", "host0=standby0", "host1=standby1")
            sites.wait_for_switchover_readiness()
        yield sites


def run_transactions(directory, volumes, expected_count):
    """Requires `expected_count` committed transactions, adds some, crashes the server, and returns the new count."""
    with open_database(directory, volumes) as database:
        assert database.count_transactions() == expected_count
        database.commit_transactions(100)
    return expected_count + 100


def check_database(directory, volumes, expected_count):
    with open_database(directory, volumes) as database:
        assert database.count_transactions() == expected_count
        database.check_consistency()


def test_ten_switchovers_keep_every_commit(sites, scratch_directory):
    volumes, transaction_count, counts_by_bookmark = sites.get_volumes(), 0, {}
    for index in range(SWITCHOVER_COUNT):
        transaction_count = run_transactions(scratch_directory, volumes, transaction_count)
        counts_by_bookmark[sites.create_bookmark()["name"]] = transaction_count
        result = sites.switch_over()
        assert result["production_site"] == ["recovery", "source"][index % 2]
        volumes = result["volumes"]
    check_database(scratch_directory, volumes, transaction_count)
    for name in list(counts_by_bookmark)[:2]:
        with sites.open_image(name) as image:
            check_database(scratch_directory, image["volumes"], counts_by_bookmark[name])


def test_loss_of_each_site_keeps_every_replicated_commit(sites, scratch_directory):
    """The source site returns with its disks, and then an empty site replaces the recovery site."""
    transaction_count = 0
    for lost_site in SITES:
        with open_database(scratch_directory, sites.get_volumes()) as database:
            assert database.count_transactions() == transaction_count
            with database.run_pgbench():
                replicated_count = database.wait_for_transactions(100)
                sites.create_bookmark()
                sites.kill_site(lost_site)
        with open_database(scratch_directory, sites.fail_over()["volumes"]) as database:
            assert database.count_transactions() >= replicated_count
            database.commit_transactions(100)
            transaction_count = database.count_transactions()
        result = sites.switch_over()
        assert result["production_site"] != lost_site
        transaction_count = run_transactions(scratch_directory, result["volumes"], transaction_count)
        if lost_site == "recovery":
            sites.erase_site(lost_site)
        sites.start_site(lost_site)
        sites.wait_for_switchover_readiness()
    check_database(scratch_directory, sites.switch_over()["volumes"], transaction_count)
