# Restored sites ignored what only the hosts knew

Found by a model tester.

## Symptom

After a restore of both sites, a volume that had grown since was replicated up to its old size, with the health `ok`. After a rollback or failback since the backup, nothing was replicated.

## Cause

A host never reported a size above the specification's, and refused a specification below its minimum revision for good.

## Fix

Hosts report the sizes, the revision and the generation, and the coordinator adopts them. A stream opens no epoch while a size is missing. See [the design](../lost-groups-and-restored-sites.md).

Still open: a host that has joined since cannot attach, so it cannot report, and its writes wait.

## Test

The tests of `test_restored_site_hosts.py` that restore both sites.

## Cost

None in normal operation.
