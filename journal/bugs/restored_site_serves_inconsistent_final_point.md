# A synchronous failover after a restore served an inconsistent cut

Found by a model tester.

## Symptom

The recovery site was restored from a backup. One host resynced while another was down, and a failover had the first host's newest writes without the second's earlier ones.

## Cause

The restore also rewound every record of committed batches, so the final cut joined a session from the backup with a new one of the same revision.

## Fix

A host that finds the journal behind flags its next batch, and the final cut is the latest offered point until one follows that batch. See [the design](../lost-groups-and-restored-sites.md).

## Test

The synchronous tests of `test_restored_site_hosts.py`.

## Cost

Until every host has resynced, a failover omits the synchronous writes since the restore, with a warning.
