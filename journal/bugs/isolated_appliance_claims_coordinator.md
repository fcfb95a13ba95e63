# An appliance with a slow link takes the coordinator's role

Found by seed 2 of the simulation's `slow_single_queue_link`, in a CI run.

## Symptom

A host's lag was 3.4 s with an empty buffer, above the scenario's bound of 3 s. The same scenario had failed once in 701 seeds before, undiagnosed.

## Cause

The appliance whose link was slow found its peers silent, and replaced their healthy coordinator. Its reports then delayed the hosts' confirmations. In the failed seed, the role changed five times in 10 s.

## Fix

At the recovery site, an appliance that is isolated, or has lost all peers during the leader's silence, replaces it only on the evidence of the probes through etcd.

Two narrower rules failed the new check. Testing only for a present isolation failed 10 of 32 seeds, because the peers answer again one after another. A grace period of 1 s failed 12 of 48, because an isolation counts for only 10 s.
A broader rule, which remembered every isolation, delayed the ordinary takeover: one peer's failure counts as an isolation until the next reply. It failed 6 of 16 seeds of `lost_loaded_appliance`, and `returning_appliance` too.
The source site is unchanged: the delay would lengthen a gap in the points.

## Test

`slow_single_queue_link` now requires that the slow appliance claims no group. 8 of 16 seeds failed that before, and 0 of 16 do now.

## Cost

If all other recovery appliances fail together, the last one takes over after about 2 s of probes.
