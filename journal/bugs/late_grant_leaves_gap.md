# One late grant leaves a gap

Admitted in the journal before any test showed it. The full-size run showed that it causes nearly all gaps.

## Symptom

A pause of the sequencer above 70 ms left a gap in the points. With a steady round trip just above that, a host that wrote continuously had no point at all.

## Cause

An asynchronous write was then acknowledged without a GSN, so its order among the other hosts' writes was unknown. Each such write also cancelled the request that would have
reopened the range.

## Fix

This entry used to say that none is possible. That is true of numbering, but a write can [wait while the term may be alive](../late-grants.md). The default is now 1 s, and the range
reopens at the last late write.

## Test

`test_late_grant.py`, and in `write_ordering_test.cpp` `WriteWaitsForALateGrantAndKeepsItsRange`, `RangeReopensAtTheGsnOfTheLastLateWrite` and `WriteIsReleasedAtOnceIfTheSequencerRefusesItsRetry`.

## Cost

A late sequencer delays writes by its lateness, and a silent one stalls them once for 1 s.
