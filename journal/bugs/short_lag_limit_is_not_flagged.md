# A lag limit under 1.5 s was not enforced

Found by an independent model tester: `short_lag_limit_is_not_flagged`.

**How it showed.** With `lag_limit` 500 ms and the link cut, the status had lag 0 and health `ok` 0.8 s after a write that a failover lacked.

**Cause.** Silence under a fixed 1.5 s counted as no lag, at both sites.

**Fix.** The threshold is the lower of 1.5 s and the limit.

**Test.** `GroupStatusTest.CountsSilenceBeyondAShortLagLimit`.

**Cost.** Idle hosts report a few times a second, so a limit of about a second or less also flags an idle group at times. Nothing proves
that such a group has not written.
