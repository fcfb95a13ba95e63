# Thinning old history

## Problem

At the reference load, 100 GB hold 83 seconds of a 24-hour retention. A bulk job or ransomware pushed out every point from before
the damage.

## Choices

None of the rejected options was built.

| Question | Chosen | Rejected |
|---|---|---|
| What is a kept point? | A pin, added by the transaction that moves the trim point past it. Withdrawal, excluded hosts, rebuilds and every command already handle pins. | A list of its own, which each of those would have to learn. |
| Where do candidates come from? | The newest offered point of each second, in the coordinator's memory. | An etcd write per group and second; label lookups during a trim, which delay it. |
| Which point of an interval? | The newest, so that the last one before a gap stays. | The oldest. |
| The default limit | `journal_size` plus the volumes' size. | A multiple of `journal_size`: one overwrite of a larger volume would drop every earlier point. |
| Which point goes at a limit? | The nearest for its age, among those that hold storage. | The nearest alone, which drops the idle points before an attack and frees nothing. |

A merge records the bytes that each interval of pins needs. So the effect of dropping a point is known at once, and the
coordinator does not drop more while it waits for compaction.

## Measurement

`tidemark-journal-bench thinning` replays a PostgreSQL capture with its WAL as one day: 4.6 GB of writes, with a log of the last
1%. It kept 210 points over 24.0 hours in 2,764 MB with the replica, and a sixteenth of the needed block versions was read and
was exact. The computed minimum, with each needed 4 KiB block version compressed by LZ4, is 3,628 MB. The ratio of 0.76 is below 1
because the journal compresses whole records, many of them with zstd, so it does not show how much garbage there was.

[layers.md](layers.md) has the cost of pins per write.

## Cost

Storage that a newer layer supersedes in an older one is measured only by a full merge. With large volumes, the kept points can
therefore exceed `thinned_size` by up to about a seventh of the data, with 8 KiB writes, before any is dropped.

## An overwrite of ten times the journal

`bench/run overwrite` leaves a point 0.07 to 0.38 s before the overwrite. That holds while the history fits into `thinned_size`.
With a volume that had already been overwritten once with incompressible data, it did not: the oldest point and the one before
the second overwrite needed 1.5 volumes, and the nearest remaining earlier point was 38 s before it.

A default of twice the volumes would cover that, and doubles the default space for everybody. Protecting the point before a jump in
the rate of superseded bytes was considered and not built: the jump is visible only until its neighbours are dropped, so it would
have to be stored with the pin. The manual tells users with incompressible volumes to raise the limit.
