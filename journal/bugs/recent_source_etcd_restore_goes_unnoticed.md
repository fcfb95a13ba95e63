# A restore of etcd from a recent backup went unnoticed

Found by an independent model tester (`test_restored_source_etcd.py`), and by the simulation when it first restored the source etcd.

## Symptom

The source etcd is restored from a backup that is a few revisions old, while the appliances run. With health `ok`, a failback then
hung, a restarted splitter could not attach, or no appliance coordinated the group.

## Cause

The mirror recognized a restore only by a lower revision. If the restored etcd reached the mirror's revision first, the mirror resumed its
watch and kept keys that etcd lacked.

## Fix

A restore interrupts the watch. After each interruption the mirror reads the whole store, and resumes only if its own content can be an
earlier state of that. Otherwise it loads what it has read.

## Tests

`ControlMirrorTest.FollowsARestoredClusterThatHasReachedItsRevision`, and the simulation's fault `restored_source_etcd`.

## Cost

A source appliance reads its whole etcd after each interruption of the watch, as a recovery appliance already did.
