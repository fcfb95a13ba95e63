# The archive restored nothing that was written beside a silent host

Found by a model tester.

## Symptom

One host died, and the others kept writing. After the loss of both sites, `failover --exclude-host` of the import served their data from before that death. The lag was 0 meanwhile.

## Cause

The logs had the writes, but the definition's layouts and the import's `last_gsn` ended at the last point of all hosts. The lag was measured against that point too.

## Fix

The layouts extend to the newest label, and the import to the newest coverage of any stream. The lag is the largest of any host. `archive export` accepts `--exclude-host`, and it, the import and the failover name that option when it gives later writes. See [the design](../archive-obligations.md).

## Test

`test_archive_obligations.py::test_writes_beside_a_silent_host_restore_after_both_sites_are_lost`, and the two tests after it.

## Cost

While a host is silent, the definition is written every 4 s, as it is otherwise.
