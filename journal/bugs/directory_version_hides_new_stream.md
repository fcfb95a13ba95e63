# The source site never learned of a stream that was added after a restore of etcd

Found by the simulation.

## Symptom

After `site recover`, `volume add` never finished, and the host stayed in its initial copy.

## Cause

The directory's version was the etcd revision and a checksum of the groups and their leaders. The restored etcd reached the revision that the
source site knew, with the same leaders and another stream, so no directory was sent and the relays found no primary.

## Fix

The checksum covers the whole directory.

## Test

`RouterTest.FindsANewStreamOfARestoredEtcdAtTheSameRevision`.
