# Restore generations did not follow the content

Found by an independent model tester (`recreated_group_accepts_stale_device.py`, `recreated_group_accepts_old_generation.py`,
`host_exclusion_fails_clients_of_kept_volumes.py`, `cancelled_rollback_changes_generation.py`).

## Symptom

A mount of a deleted group wrote into its successor's failover. An exclusion that kept a volume's data, and a cancelled rollback,
failed that volume's clients.

## Cause

A failed-over export used the group's failover counter, which starts at 1 in every group and counts every attempt. A rollback
began the generation while it could still be cancelled.

## Fix

Each stream has a random `export_generation`. A failover keeps it if its cut has the stream's last write, and requests wait
meanwhile. Mixing the group's identifier into the counter would repeat after a restore of etcd. A group that 0.4.0 failed over
keeps its number. A rollback begins the generation with its overwrite phase.

The first version decided that for each stream alone, also with `--at`. The simulation then found the client of an idle volume
writing on while the group's other volumes went back. A group that goes back now ends all its generations.

## Test

`test_restore_generations.py`.

## Cost

Generations have no order, so an appliance without etcd answers any other generation with a temporary refusal.
