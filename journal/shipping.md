# Each copy computes for itself, or the primary ships the result

## Problem

Both copies of a stream do the same background work. With an undo log that would be reading and compressing before-images. This design has
[no undo log](journal-layout.md); its counterparts are indexing and re-encoding. Trimming writes each copy's own replica either way.

## Measurements

Both sides are prototypes in `tidemark-journal-bench`. Shipping counts AES-GCM, a checksum and a socket at both ends, on one thread and
without RPC framing, which favours it. Files are on tmpfs, on a shared machine with a load average of 60 to 80.

| Work | Command | Each copy computes | The primary ships |
|---|---|---|---|
| Undo prototype, background CPU per write for two copies, three alternating runs | `layout --size 1GB --layout undo-pair` and `undo-shipped` | 18.7, 13.5, 12.5 µs | 12.9, 12.8, 16.0 µs |
| Index and re-encoding of 2.3 GB of PostgreSQL writes, CPU for the backup's files | `replay` | 10.7 s | 1.6 s, and 848 MB more between the copies |

Data that re-encoding does not shrink, such as the headline's, has only its index to ship. Indexing and merging are 3% of a recovery
appliance's CPU there, which bounds the gain.

## Decision

Each copy computes for itself.

- For undo, the two are equal within the noise while the replica is cached. Shipping would save the backup's cold reads, which were not
  measured, and doubles the traffic between the copies.
- For a database, shipping saves 4 ms of CPU per MB written: a sixth of a core at its 40 MB/s. I had expected no gain. It is not worth
  its price: both copies would need identical segment boundaries, which now differ after every rebuild and view change, and a delta that the
  primary computed from a wrong base would be in both copies.
- Re-encoding is skipped under a heavy load, so it never limits the replication rate.
