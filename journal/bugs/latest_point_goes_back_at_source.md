# The source site's `latest_point` goes back

Found by a model tester, and seen in the full-size run.

## Symptom

After the sequencer's loss, its successor showed a point that was up to 30 s older, until it heard from the recovery site.

## Cause

The coordinator stored the recovery site's report every 30 s. A successor also accepted a lower point from a new recovery coordinator.

## Fix

A status commits the point that it shows, and a successor starts from the stored one. The hosts could have carried the point instead, but they learn it up to 250 ms late.

A site with over 16 groups per appliance cannot do that, because each `group list` would commit once per group. So the first failed exchange also commits the point, which then stays the same for the whole outage.
There, it can still go back if the sequencer is lost before that exchange has timed out, after 3 s. It also can without etcd.

## Test

`test_latest_point_does_not_go_back_after_the_loss_of_the_sequencer`.

## Cost

One etcd commit per status at the source site, and one per group and outage of the link.
