# A new recovery coordinator did not name a silent host

Found by an independent model tester (`coordinator_change_hides_silent_host.py`).

**Symptom.** A host died, then the source site, and the recovery coordinator changed. The failover's question no longer offered that host's exclusion.

**Cause.** Only the source site's report listed the hosts, and the new coordinator had none.

**Fix.** Without a report, a host whose newest point is over 1.5 s older than another's is shown as silent. It costs nothing.

**Test.** `test_new_coordinator_names_the_host_that_stopped_before_the_source_site`.
