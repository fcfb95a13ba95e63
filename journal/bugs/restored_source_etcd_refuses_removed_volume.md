# A restored source etcd got a removed volume refused

Found by an independent model tester (`restored_source_etcd_refuses_removed_volume.py`).

## Symptom

After a restore of the source etcd from before `volume remove`, the volume was sometimes refused for good. In a synchronous group its writes waited for the link.

## Cause

The old specification protected it again with a new state, whose comparison with its old stream then refused it. `minimum_spec_revision` did not cover
removals, and a host without protected volumes stores none.

## Fix

An unprotected volume's state keeps its last stream and volume identifiers. They are never reused, so a specification that has them is old, and the volume stays unprotected.

## Test

`test_source_etcd_loss.py`.

## Cost

If both sites go back to before the removal, the group has no points until `volume remove` is repeated. Volumes that an earlier version released lack the identifiers.
