# With 1,000 groups, a lost appliance triples the survivor's load

**Found by** a model tester, with 1,000 idle groups on two recovery appliances. No promise broke, and failovers took under 1 s.

**Symptom.** The survivor's main thread went from 17% to 55% of a core for as long as the other appliance was down, and to 99% on contended cores.

**Wrong guess.** Each degraded group builds a placement model of the whole site in every maintenance pass, which is quadratic. Skipping it while no appliance can take a copy left the load at 54 to 58%, so that change was dropped.

**Measured.** In a profile with that change, no function dominates: status 19%, commits of maintenance passes 9%, RPC 8% and trimming 8%. The survivor runs twice as many coordinators, which explains a factor of 2.

**Cause.** Each failed poll of the lost appliance counted as activity of the group. So no group became idle again, and every poll and maintenance pass ran eight times as often.

**Fix.** Only the loss of a report counts.

**Test.** The scenario `paced_degraded_group`, which had 20 unpaced passes in 20 s.

**Result.** On three busy cores, the main thread went from 18% to 35 and 36% after the loss, against 17% to 62 and 52% before. One run each.

**Cost.** On a large site, an idle group's lost copy is replaced up to 8 s later.
