# Transfers on a slow link timed out and started again, forever

Found by an independent model tester (`rollback_never_ends_on_slow_link.py`, `failback_never_ends_under_bandwidth_limit.py`,
`slow_link_never_delivers_large_write.py`).

## Symptom

A rollback of 40 hosts over 1.5 MB/s transferred nothing. A failback under a bandwidth limit stalled while the relays grew. A
write that needed over 120 s on the link was never delivered.

## Cause

The splitter's and the relay's timeouts limited a request's total time. A repeated request queued behind the abandoned one, which
the relay kept.

## Fix

Every 2 s, the relay asks the splitter whether it still waits for a request, and drops it otherwise. If the primary has just
answered a ping, that question also restarts the splitter's timeout. So a cut link or a dead relay is noticed as soon as before.
On the link, TCP's user timeout detects a lack of progress. The relay's own timeout of 10 minutes only guards against a proxy that
discards data, and doubles whenever it expires.

Uncapped timeouts with a shrinking window were the suggested fix. They were not built: every abandoned attempt would still cross
the link, and a long timeout would delay the change to another relay.

## Test

`SlowRequestTest` and `WanLinkTest.DeliversABatchThatTakesManyMinutes` in `relay_test`.

## Cost

Two timers per forwarded request, and one small exchange per 2 s for each that waits.
