# A reader that connected without etcd was never recorded

Found by an independent model tester (`unrecorded_reader_overwrites_later_failover.py`).

## Symptom

A client without `generation` connected while the recovery etcd had no quorum, only read, and wrote its cache over the next failover.

## Cause

Only a write repeated the failed record.

## Fix

A read waits until etcd has the record. At first the appliance served the read and repeated the record in the background, which its
restart before etcd's return lost. A record on the appliance's disk would be missing from a failover during which that appliance is down.

## Test

`test_restore_generations.py`.

## Cost

A client without `generation` that connects while the recovery etcd has no quorum waits up to 10 minutes for its first read, and then gets
an I/O error. The printed URIs and `tidemark attach` give a generation, and do not wait.
