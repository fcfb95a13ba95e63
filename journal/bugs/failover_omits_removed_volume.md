# A failover omitted a removed volume of its point without a warning

Found by a model tester.

**Symptom.** Data was moved off a volume, which was then removed while another host had a backlog. After the loss of the source site, the failover's point preceded the move. No served volume had the data, and nothing named or held the removed one.

**Cause.** A failover serves only active volumes, and reported only those that its point lacks.

**Fix.** It names the point's removed volumes in `removed_volumes` and a warning, and holds the point as `removal_bookmark`. See [the design](../volume-changes-at-a-grant.md).

**Tests.** `test_failover_of_removed_volumes.py`.

**Cost.** Such a failover adds one automatic bookmark for 24 h, or until the group's lock ends.
