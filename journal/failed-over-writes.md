# The latency of a failed-over write

## Problem

A write at the recovery site took up to four round trips: to the primary, the rest of the stream's previous grant, its own
grant, and to the backup. The target is two, at the rate that the group sustains when it replicates.

## What changed

Up to eight grants of a stream are in flight, and those that have arrived form one batch. If a grant fails or is overtaken, all
pending ones are dropped. Repeating only that one would put it above every later grant, and those in turn above their successors,
without end. A small batch is compressed on the event loop.

## Measurements

Four client machines and four recovery appliances on ext4, eight volumes, one fio job per volume over TLS to its primary: Zipf,
8 KiB, half compressible, 5 s at depth 1 and 20 s at depth 256. The versions alternated. Latencies are the mean of the four
clients' medians, and the round trip is a TCP connect after each run. No restore was verified in these runs.

| | 0.3.0 | One grant at a time (a410f7f) | Pipelined (c58ed9b) |
|---|---|---|---|
| Round trip, ms | 2.6, 2.6, 2.6 | 2.6, 2.5, 2.7 | 3.4, 3.0, 2.6 |
| Depth 1, ms | 11.9, 13.0, 11.7 | 11.0, 11.8, 9.7 | 10.1, 10.0, 9.0 |
| In round trips, with the disk sync | 4.6, 5.0, 4.5 | 4.2, 4.7, 3.6 | 3.0, 3.3, 3.5 |
| Depth 256, thousand writes/s | 37, 33, 43 | 41, 45, 42 | 36, 43, 43 |

The rate did not change. Eight plain TCP connections between the same machines carried 641 MB/s, or 78,000 writes/s, with no
second copy and no disk; the slowest carried 49 MB/s. NBD sends the data uncompressed, so a write is 12 KiB on the LAN.

A wrong guess: `top` showed each primary's event loop at 100%. A profile showed polling, and no symbol of ours above 3%.

## Designs for two round trips, none built

The client's round trip and the backup's leave no time for a grant, so it must overlap one of them.

| Design | Why not |
|---|---|
| Send the data to the backup without its GSN, and number it afterwards | Acknowledged writes would be outside the log. Reads, fencing, reconciliation and rebuilds would each need a second source of truth, and every change of primary would leave a gap. |
| Each primary numbers from a Lamport clock, and tells all others before it acknowledges | Every write waits for the slowest appliance, and one failed appliance stops all streams. |
| Number from an estimate of the sequencer's clock, and validate in parallel | A late request invalidates a record that is already logged, so network jitter becomes gaps. |
| `attach` requests the grant and writes to both copies | It moves the primary's job to clients that are not trusted with it. |
