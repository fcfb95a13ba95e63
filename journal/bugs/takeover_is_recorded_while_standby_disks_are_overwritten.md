# A takeover that races with the standby hosts' first copy blocks both ways to serve

Found by `random_standby` 93012443 on `701295ec`. The seed passes on `205d0bbf`, where this sequence does not occur. The takeover's code is the same in both.

**Symptom.** The new production site was lost 0.6 s after a switchover. At the other site, `group takeover` timed out with "is recorded, but host=host0 does not serve",
and `failover` was refused with "the hosts at this site serve group=group0 after `group takeover`". Both answers were repeated until the run's timeout, and nothing served the group. No data was lost.

**Cause.** A partition had kept the surviving site's journal from ordering its standby hosts to follow. `prepare_takeover` waited for that journal's summary, which arrived as the hosts got their first order.
It judged the disks by reports from before that order, and recorded the takeover. By then the hosts had begun to overwrite their disks, so `HostRole::update_takeover` rightly refused it.
Nothing withdraws a takeover that the hosts refuse, and `check_direction_may_run` refuses `failover` while one is recorded.

**Fix.** A takeover is [a vote](../takeover-vote.md): the hosts stop following before they vote, and a refused takeover is withdrawn.

**Test.** The simulation scenario `takeover_vote` runs this race.
