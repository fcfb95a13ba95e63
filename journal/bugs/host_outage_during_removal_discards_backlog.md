# A short host outage during `volume remove` discarded the backlog

Found by a model tester.

**Symptom.** The host was suspended or restarted for 3 s while the removal waited for its backlog. The removal committed, a pending bookmark failed, and the backlog's points were a gap for all hosts.

**Cause.** `wait_for_host_backlog` ended at the first report of a silent host, and took the backlog of a stopped host as empty.

**Fix.** The last backlog that the host has reported during the wait stays valid during an outage, which therefore counts as a stall. See [the design](../volume-changes-at-a-grant.md).

**Tests.** `test_host_outage_during_removal.py`.

**Cost.** If the host dies during the wait, the command is refused after 20 s and must be repeated.
