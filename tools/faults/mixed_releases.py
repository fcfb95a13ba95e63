"""Runs the faults on a deployment whose nodes change between this build and tidemark-next-release."""

import random
from pathlib import Path

from harness import Cluster
from harness.releases import CURRENT_RELEASE, NEXT_RELEASE, finalize_upgrade, list_daemons, start_release

from .injector import FaultInjector
from .report import Report, log_event


class MixedReleaseCluster(Cluster):
    """Each start of a node draws its release, until finish_upgrade."""

    def __init__(self, directory: Path, seed: int) -> None:
        super().__init__(directory)
        self._random = random.Random(seed)
        self._releases = [CURRENT_RELEASE, NEXT_RELEASE]
        self._installed_releases: dict[str, str] = {}

    def get_oldest_release(self) -> str:
        """Returns the oldest release that must be able to read the stored data."""
        return self._releases[0]

    def start_nodes(self, *names: str) -> None:
        for name in names:
            release = self._installed_releases[name] = self._random.choice(self._releases)
            log_event(f"release_installed node={name} release={release}")
            start_release(self, release, name)

    def restart_outdated_nodes(self) -> None:
        for name in list_daemons(self):
            if self._installed_releases.get(name) != NEXT_RELEASE:
                self.stop_nodes(name)
                self.start_nodes(name)

    def start_cluster(self, **options: object) -> dict[str, object]:
        super().start_cluster(**options)
        self.restart_outdated_nodes()
        return super().start_cluster()

    def finish_upgrade(self, injector: FaultInjector, report: Report) -> None:
        """Upgrades the remaining nodes, and finalizes once the faults have resumed."""
        self._releases = [NEXT_RELEASE]
        with injector.suspend_faults():
            self.restart_outdated_nodes()
        log_event(f"upgrade_finalized cluster_version={finalize_upgrade(self)['cluster_version']}")
        report.add_count("finalized_upgrades")
