# The upgrade check's clusters shared a runtime directory

**How it showed.** The first run of `scripts/check-upgrades ef0524e` failed 5 of 10 cases: `splitter.lock is locked by another process`.

**Cause.** Local clusters from before 0.4.0 set no `runtime_directory` for their splitters, so the check's three concurrent clusters shared the default.
The upgrade steps of 0.4.0 require that key, and the check omitted the step. The product was right to refuse.

**Fix.** `UpgradedCluster` sets the key before this build starts a node.

**Test.** `scripts/check-upgrades ef0524e f78626b`.
