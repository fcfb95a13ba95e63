# A stopped host lost a link cut's points with its sequencer

Found by a tester, on the programs.

## Symptom

With a cleanly stopped host, a change of the sequencer during a link cut left the whole cut without points.

## Cause

The coverage of a stopped host took its first grant only after a round trip to the recovery site, and kept its range only in memory.

## Fix

`DetachedRanges` records ranges without the link, and stores those that wait in the attachment record. [The design](../recording-without-the-link.md) has the options.

## Test

`test_stopped_host_costs_no_points_after_a_sequencer_restart_in_a_link_cut`, and the scenarios `link_cut_restart` and `link_cut_failover`.

## Cost

An optional field in the attachment record, and two writes to etcd per second and stopped host while the recovery site does not answer.
