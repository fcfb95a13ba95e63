# A start during a link cut lost the rest of the cut

Found by a tester, on the programs.

## Symptom

A splitter that had drained at its stop, and started during a link cut, offered no point until the link returned. Nor did one with a stored backlog, if a client wrote before it attached.

## Cause

Only a stored backlog let a stream record before the recovery site had opened its epoch. And any mark since the start made the backlog's marks need a comparison, although such a write is tracked exactly.

## Fix

A drained stop stores an empty manifest. Only a mark that needs a comparison itself keeps the backlog's marks. [The design](../recording-without-the-link.md) has the options.

## Test

`test_splitter_that_starts_during_a_link_cut_has_points`, the scenarios `link_cut_restart`, `link_cut_failover` and `link_cut_old_disk`, and `SpillingTest`.

## Cost

An optional field in the state file. The gap of such a start is 1 s longer than the downtime.
