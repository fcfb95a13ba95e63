# A reader that connected without etcd was never recorded

Found by an independent model tester (`unrecorded_reader_overwrites_later_failover.py`).

## Symptom

A client without `generation` connected while the recovery etcd had no quorum, only read, and wrote its cache over the next failover.

## Cause

Only a write repeated the failed record.

## Fix

The appliance repeats it in the background, also after the connection is lost. A restart of that appliance before etcd returns still
loses it; preventing that would refuse reads without etcd.

## Test

`test_restore_generations.py`.

## Cost

None.
