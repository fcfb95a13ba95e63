# Spilling to disk before dirty tracking

An overflow of the splitter's buffer costs every point until the resync ends. Spilling keeps the ordered batches on the host's
disk instead. This is the first design; [a later one](spill-by-default.md) made it the default.

## Design

Only encoded batches that have not been sent are spilled, so ordering, watermarks and resending do not change. The file is
unlinked and never synced: after a crash, the write-intent bitmap covers its content like the buffer's. Space comes from an
`ExtentSet`, so streams that drain at different speeds cannot fragment it. A write error falls back to dirty tracking, and a
read error ends the epoch, which marks the uncommitted records dirty.

## Comparison

One sixth of the full site on an otherwise idle 8-vCPU guest, with all files on tmpfs, three alternating runs:

```
bench/run SCENARIO --rate 25000 --journal-gb 0.67 --cluster hosts=7 --cluster appliances=2 --cluster bandwidth=333MB/s \
  --cluster splitter-spill=8GB
```

| Scenario | Design | Seconds until a current point | Highest lag, s | Resync, MB | Host p99, ms |
|---|---|---|---|---|---|
| `incompressible-burst` | Dirty tracking | 8.5, 7.7, 7.8 | 26.7, 24.5, 23.8 | 92, 92, 88 | 5.7, 4.6, 7.0 |
| | Spilling | 24.9, 27.6, 26.6 | 43.3, 43.7, 41.9 | 0, 5, 0 | 7.7, 7.4, 5.7 |
| `link-cut` (20 s) | Dirty tracking | 7.5, 7.6, 7.3 | 23.9, 20.5, 23.8 | 85, 89, 85 | 5.1, 7.7, 4.8 |
| | Spilling | 9.6, 9.6, 9.6 | 22.8, 25.0, 21.6 | 0, 0, 0 | 6.4, 8.8, 5.2 |

In `link-cut`, spilling also cost 141 to 154 CPU seconds per million writes against 130 to 133.

**Dirty tracking stays the default.** After a burst, which is when a disaster would lose most, it has a current point three times
sooner. Spilling reaches the link's limit of 25 s, because it sends every overwritten block, and it adds the host's whole write
rate to a local disk at the worst moment. It remains as `spill_size` for sites that need every point.

## What the comparison does not show

- The volumes have 8 MiB, so most writes of the burst are overwritten. With large volumes and few rewrites, dirty tracking sends
  nearly as much as spilling, and its advantage shrinks.
- Spilling's highest lag was expected near 10 s, the backlog divided by the link's rate. The probable cause, not isolated: the link
  is shared per stream, so the busiest host falls far behind, and the reduced journal trims the other streams past its position.
- One spilling burst still overflowed, by 5 MB, and one spilling link cut listed a gap without a resync. Neither was investigated.
- `gap_count` was 0 in four of the six runs with dirty tracking, because the journal had trimmed the gap before it was sampled.
  Trials now report `resync_bytes` too.

## Segment files instead of one unlinked file

The unexplained overflow above probably had the cause in [bugs/spill_overflow_with_free_space.md](bugs/spill_overflow_with_free_space.md).
Its fix did not need another file layout, but spilling by default will.

| Layout | Returns its space | Could outlast a restart |
|---|---|---|
| One unlinked file with an extent allocator (before) | Only where holes can be punched, and not for the batches of an ended epoch | No: only memory knows the order of the extents |
| A ring per host | Not while one stream is stalled | Yes |
| A file per batch | Yes | Yes, but 1 TiB is a million files |
| **Append-only segments per stream and epoch** | By deletion, within one segment per stream | Yes: each batch names its stream, epoch and sequence, and has checksums |

A segment is opened for each batch, so a large backlog needs no descriptors. Segments are still discarded after a restart.
