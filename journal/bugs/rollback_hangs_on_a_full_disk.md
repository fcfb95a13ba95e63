# A rollback on full recovery disks overwrote production and never ended

**Found by** a model tester, with plain use: the overwrite to be undone had filled the disks.

**Symptom.** The group stayed `rolling_back`, and production refused its clients.

**Cause.** The revert record, and the backlog before it, waited for space like any write. Nothing checked the disks before the overwrite.

**Fix.** A revert is never refused, and the watermarks before it may use the reserve. `check_space_for_rollback` refuses a rollback that must replicate more: when it is planned, and again after the drain,
before the hosts' write stop is confirmed. See [disk-reserve.md](../disk-reserve.md).

**Tests.** `test_rollback_without_a_backlog_finishes_on_full_disks`, `test_rollback_that_lacks_space_changes_nothing`.

**Disks that fill later.** The hosts send watermarks until they learn that the overwrite has begun, and the revert follows those. A disk that filled completely in between refused them for good. In that phase they may now use the
reserve file. A first test filled the disks in the middle of the overwrite, and passed without the fix, because no watermark is pending by then. `test_rollback_finishes_if_the_disks_fill_while_it_overwrites` cuts the link first.
