# Restored sites ignored what only the hosts knew

Found by a model tester.

## Symptom

After a restore of both sites, a volume that had grown since was replicated up to its old size, with the health `ok`. After a rollback or failback since the backup, nothing was replicated.

## Cause

A host never reported a size above the specification's, and refused a specification below its minimum revision for good.

## Fix

Hosts report the sizes, the revision and the generation, and the coordinator adopts them. A stream opens no epoch while a size is missing. See [the design](../lost-groups-and-restored-sites.md).

A host that had joined since could not attach, so it could not report, and its writes waited. It now sends its minimum revision with its registration. If a linearizable read at the
recovery site returns the source site's older revision, no later specification exists, and the host is released.

Hosts that a lost failover had fenced reported no generation, and refused the specification for good. They now report it, and the group becomes one that has lost a failover: `failover` and `failback` work.
Unfencing them was rejected, because a failback may have begun to overwrite their disks, and the archive may have newer writes.
At first nothing more was adopted from then on. So a host that had missed the lost failback fenced the others for good, and a failover before the hosts' start left their revision too high. A growth before the lost failover made the failback endless.

## Test

The tests of `test_restored_site_hosts.py` that restore both sites.

## Cost

None in normal operation.
