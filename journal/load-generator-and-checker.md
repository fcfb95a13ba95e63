# The load generator and the history checker

**Problem.** The promises are about real-time order across hosts, so verifying them needs every write's issue and
acknowledgement time, at several hundred thousand writes per second, without slowing the system that shares the machine.

All figures are single runs on a 32-vCPU machine that other builds shared, against `nbdkit --threads 1` on tmpfs over Unix
sockets.

## NBD client

| Client | One volume, queue depth 32 | Client CPU per write | Queue depth 1 |
|---|---|---|---|
| fio through libnbd | 95,700 writes/s | 10.4 µs | 9,380 writes/s |
| Own transmission phase, one `send` and one `recv` per batch | 116,400 writes/s | 8.0 µs | 9,630 writes/s |

The expectation was a factor of two or more. It is 1.3, and the first row includes fio's own overhead while the second
includes generating new data. So libnbd would have been fast enough on average; what the own code adds is headroom on the
hottest volume, which takes 13% of a zipf load over 600 volumes and cannot be split over threads. libnbd still parses URIs and
negotiates.

Over 600 volumes and 40 servers the generator reached 599,000 of 600,000 writes/s, at 12 µs of CPU per write. At 150,000
writes/s it cost 20 µs per write. That was the second wrong guess: batching per connection does nothing when each connection
sees a write every few milliseconds, and the cost per write rises as the rate falls, probably because each `send` then wakes an
idle vCPU. Three threads were saturated at that rate and added their own queueing to the latency (p50 1.8 ms), so the default
became one thread per 30,000 writes/s. io_uring was not tried: it batches system calls, not wake-ups.

## What the checker proves

Options considered:

1. **Replay the product's own write list** (`point writes`) into a model. This trusts the order that is under test.
2. **Check only explicit log-then-data pairs.** This covers a tenth of the writes and misses lost writes.
3. **Find an instant.** Every visible write bounds the cut from below by its issue time, and every missing write bounds it from
   above by its acknowledgement time. This covers every pair of writes in one pass. Chosen; the explicit pairs remain because
   they give a clearer message, and option 1 remains as the separate check of consecutive points.

Self-describing sectors make the check independent of the history's length per block: 3.0 million writes and 2.5 GB of
volumes took 0.7 s.

Two holes in the instant test needed their own checks. An empty image is a consistent cut, so tests add a lower bound (a
bookmark's start, or the point's time label). And two concurrent overlapping writes can each win a different sector without
moving either bound, so the overwrite graph must also be acyclic.

The history is a shared file mapping whose record is stored before the write is sent. Any sector in any image therefore has its
record, and images can be checked while the load runs; a missing acknowledgement time only weakens a bound.
