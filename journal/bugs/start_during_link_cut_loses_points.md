# A start during a link cut lost the rest of the cut

Found by a tester, on the programs.

## Symptom

A splitter that had drained at its stop, and started during a link cut, offered no point until the link returned, and none for the part of the cut in which it was stopped. Nor did one with a stored backlog, if a client wrote before it attached.

## Cause

Only a stored backlog let a stream record before the recovery site had opened its epoch. And any mark since the start made the backlog's marks need a comparison, although such a write is tracked exactly. The attachment discarded the ranges of the downtime.

## Fix

A trusted stream records without a backlog too, and first sends the downtime's ranges. Only a mark that needs a comparison itself keeps the backlog's marks. [The design](../recording-without-the-link.md) has the options.

## Test

`test_splitter_that_starts_during_a_link_cut_has_points`, `test_start_during_a_link_cut_keeps_the_points_of_the_downtime`, the scenarios `link_cut_restart`, `link_cut_late_start`, `link_cut_failover` and `link_cut_old_disk`, and `SpillingTest`.

## Cost

Optional fields in the manifest, the attachment record and the assignment. Such a start leaves a gap of about 1.5 s.
