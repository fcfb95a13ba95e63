# The source site's `latest_point` goes back

Found by a model tester, and seen in the full-size run.

## Symptom

After the sequencer's loss, its successor showed a point that was up to 30 s older, until it heard from the recovery site.

## Cause

The coordinator stored the recovery site's report every 30 s. A successor also accepted a lower point from a new recovery coordinator.

## Fix

A status commits the point that it shows, and a successor starts from the stored one. The hosts could have carried the point instead, but they learn it up to 250 ms late.

The first failed exchange also commits the point, which the recovery site's status may have shown.

A site with over 16 groups per appliance was at first exempt from the status's commit, because each `group list` would commit once per group. Its point still went back, by up to 4 minutes, if the sequencer was lost within 3 s of a link cut.
That cost was then measured, and the exemption deleted. Showing only the stored point would need no commit, but would make every status up to 8 s old. The point can still go back if etcd is down as well.

## Test

`test_latest_point_does_not_go_back_after_the_loss_of_the_sequencer`, and the scenario `link_cut_latest_point`, which failed 4 of 4 seeds before.

## Cost

One etcd commit per status at the source site, and one per group and outage of the link. With 128 idle groups on two appliances, in one run of 10 listings each on three cores:

| `group list --site source` | Exempt | Now |
|---|---|---|
| Time | 87 to 151 ms | 179 to 287 ms |
| CPU time of etcd's three members in the 3 s per listing | 179 ms | 338 ms |
| The same for the appliances | 127 ms | 161 ms |

A larger site was not measured.
