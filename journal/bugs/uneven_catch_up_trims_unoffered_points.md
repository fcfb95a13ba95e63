# After an outage, trimming passes points that were never offered

Found by `bench/run main-job`.

## Symptom

After a link outage of 120 s, 86 s of points were never offered, although every host had spilled all of its writes. The journal held about 80 s.
No data was lost or wrong, and the newest offered point stayed available.

## Cause

Streams shared the link without regard to the age of their backlog, so lightly loaded hosts caught up first. The size bound then trimmed their writes
while the busiest host had yet to deliver its own for the same points.

## Fix

The [send horizon](../../docs/internals/flow-control.md#the-send-horizon).

| Option | Verdict |
|---|---|
| Stop trimming at the newest offered point | Rejected. Either the journal exceeds its size, or it is full and refuses the trailing host too. |
| The primary delays the appends of a leading stream | Rejected. Those batches have already crossed the link and would be sent again after 10 s. The primary also cannot tell whether the host has room. |
| Credits by the age of the backlog | Rejected. The minimum credit already exceeds what a light host needs, and each appliance sees only its own streams. |
| A fixed lead in seconds | Rejected. One slow host would delay the others although the journal has room. |
| **The coordinator reports a GSN, and hosts with room in their spill wait there** | Built. |

A host that is alone absent for longer than the journal's window still loses those points, because the others do not wait for it.

## Test

`test_uneven_catch_up_offers_every_point_before_it_is_trimmed`, the simulation's `uneven_catch_up`, `CatchUpPacerTest` and `SpillingTest`.
`KeepsThePointsThatAnAbsentHostHasYetToCover` is expected to fail.
