# Ordering writes across hosts

## Problem

If write B is issued after write A was acknowledged, every image with B must hold A. The two may come from different
hosts that talk to each other outside Tidemark, so no splitter sees the dependency. Users also want every single write
as a restore point.

## Options

| Option | Why not |
|---|---|
| Timestamps from synchronized clocks, with a commit wait | A promise would depend on clocks agreeing, and the wait (the clock uncertainty) is far above a local write. |
| Lamport or vector clocks | They order only what travels through Tidemark. The dependency travels through the application. |
| Periodic freeze: all hosts hold acknowledgements, then mark a cut | No cost per write, but points exist only per freeze, and the slowest host stalls all others at each one. |
| Sending the data through one sequencing appliance | One machine carries the whole group's bytes: 3 GB/s bursts. |
| **A sequencer that grants numbers only** | One round trip inside the site per write, overlapped with the local write. Chosen. |

These were rejected by reasoning; only the last was built.

## Refinements

- Grants are batched: one request per event-loop iteration covers every write that has arrived.
- A group with one host sequences itself, so nothing crosses the network before the acknowledgement.
- When the sequencer is unreachable, an asynchronous splitter acknowledges without a number and closes its range. The
  cost is a gap, never a stall or a wrong image.
- Idle splitters do not poll. They hold a request at the sequencer, which answers when the group has activity. An idle
  stream therefore costs two watermarks a second instead of ten, and a busy group's lag does not include a poll period.
