# A bookmark of several groups had a write of an added host without its predecessor

Found by a model tester.

**Symptom.** A host was added during a backlog. A bookmark of several groups was reported as consistent, but had counter n + 1 on that host, and n in another group.

**Cause.** The source site held no writes of a host that its specification listed as joining. The recovery site later admitted that host at a point before the bookmark.
A link cut after the admission had the same effect, because the source site kept the old specification.

**Fix.** An admission takes effect at a GSN that is granted after the host has reported a range. The source site holds the host's writes from that report on.

**Tests.** `test_bookmark_of_several_groups_needs_a_host_that_may_have_been_admitted`, and `check_earlier_points` in the simulation.

**Cost.** If a joining host is silent, and the source coordinator has no report of it without a range, its group is left out of the cut, with a warning.
