# Open: one late grant leaves a gap

Admitted in the journal before any test showed it.

## Symptom

A pause of the sequencer above `grant_timeout` leaves a short gap in the points.

## Cause

An asynchronous write is then acknowledged without a GSN, so its order among the other hosts' writes is unknown.

## Fix

None is possible. Host 1 acknowledges write A without a GSN, and its application tells host 2's, which issues B. The sequencer resumes, and has both requests.
The same requests arrive, with the same delays, if B came first and A depended on it. So in one of the two histories, it numbers the dependent write first,
and the point between them is inconsistent. Only clocks could tell the histories apart, and no promise may depend on them. So either A waits for the sequencer
without limit, or those points are not offered. A higher `grant_timeout` makes that trade. The gap ends with the first request after the late grant, and needs no resync.

## Test

`test_late_grant.py`, as an expected failure.

## Cost

None.
