# Open: one late grant leaves a gap

Admitted in the journal before any test showed it.

## Symptom

A pause of the sequencer above `grant_timeout` leaves a short gap in the points.

## Cause

An asynchronous write is then acknowledged without a GSN, so its order among the other hosts' writes is unknown.

## Fix

None was attempted. Offering points meanwhile could break their consistency, and waiting longer delays production. A higher `grant_timeout` makes that
trade.

## Test

`test_late_grant.py`, as an expected failure.

## Cost

None.
