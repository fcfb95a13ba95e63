# The failover of a large group exceeded etcd's request limit

Calculated by an independent model reviewer, and then reproduced in the simulation.

## Symptom

With 240 hosts that have names of up to 64 characters and stop one after another, the transaction that resolves the cut had
1,917,932 bytes. The limit is 1,572,864. The hosts were fenced by then, so no site served the group.

## Cause

The failover pinned the newest point without each number of stopped hosts, and each pin listed those hosts. Trimming had a
second copy of that rule. Up to 64 bookmarks of one transaction and every kept point can list all hosts too.

## Fix

One rule derives those pins, and keeps the 64 that add the most time. The holds of one plan list at most 4,096 names, and a salvage image has the
writes of an excluded host that gets none. Values of 32 KiB or more are compressed. [The design entry](../addressable-cuts.md) has the options and sizes.

## Test

The scenario `large_group`, and `record_size_test.cpp` with 1,024 streams.
