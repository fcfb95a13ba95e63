# Open: after an outage, trimming passes points that were never offered

Found by `bench/run main-job`.

## Symptom

After a link outage of 120 s, 86 s of points were never offered, although every host had spilled all of its writes. The journal held about 80 s.
No data is lost or wrong, and the newest offered point stays available.

## Cause

Streams share the link without regard to the age of their backlog, so lightly loaded hosts catch up first. The size bound then trims their writes
while the busiest host has yet to deliver its own for the same points. It needs a host that trails the others by more than the journal's window.

Eight hosts with a journal of 15 s and an outage of 25 s lost 28 s when one host wrote four times as much as each other one, and nothing with equal hosts.

## Workaround

A `journal_size` that holds the longest outage.

## Possible fix

Delay the appends of a stream that is half of the window ahead of another that is still committing. The link then goes to the oldest backlog.

## Test

`bench/run main-job --rate 2000` fails its check of the gaps.
