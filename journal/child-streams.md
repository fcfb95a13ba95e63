# Writes to images are child streams

## Problem

Up to 0.5.0, the writes to a test image or a salvage image went to an overlay: a block store that was updated in place,
beside the journal of each copy. Overlays had their own replication, versions, catch-up, repair, garbage collection and
part in elections. That was a second replication protocol, and the bugs of the first were found again in it, one by one
(`grep -l overlay bugs/*`). It also shared the parent's view, so a corrupt or slow test image removed copies of production.

## Options

Only the last was built; the others were rejected by reasoning.

| Option | Against |
|---|---|
| Image records in the parent's journal | Only the source assigns positions. Test writes would evict history |
| A journal per image, in the parent's view | Sessions and elections would carry several logs, as they did overlay versions |
| A stream per image and parent, with its own copy set | More keys, sessions and descriptors; the first write needs etcd |

## Decisions

- **The first write creates the child.** Bisection opens many images and only reads them, which costs no key and no file.
- **The key is `children/PARENT/IMAGE`.** A field of the image record would make all volumes of an image compete for one
  compare-and-swap when they boot.
- **The parent's primary creates it,** and from then on refuses a read that has not asked the child. So an export whose
  mirror of etcd is late cannot serve the parent's block in place of a written one.
- **The export composes a read:** the child returns its written extents, and the rest comes from the image below. The
  two primaries therefore need not be on one appliance.
- **The first write waits up to 10 s for the parent's members.** Otherwise it would be acknowledged by one copy.
- **A child keeps its zeros records.** A missing extent means "read the parent", so zeros cannot be stored as one.
- **A child trims to its head,** but seals a segment only when it is full or has been idle for 10 s. Sealing at every trim
  would make a layer of every few writes.
- **Lost writes revoke a test image.** A complete salvage image may be the only copy of production data, so it waits for
  `copy declare-lost`.
- **Every copy converts its own overlay,** without the others. The child's first epoch is a hash of the content and the
  next holds the overlay's version. Equal overlays thus give equal logs, and different ones share no prefix, so the
  ordinary election and catch-up choose and distribute the newest. The formats are in `src/journal/legacy`. The part that
  needs state files and etcd is in `src/recovery/storage/overlay_upgrade`, because the journal library cannot use either.

## Measurements

Three appliances on one 32-core machine, with journals on tmpfs. Other work kept the load average between 64 and 124, so
only the comparison is meaningful. Median and range of three alternating runs of each build:

| Workload | Image, 0.5.0 | Image, child stream | Failed-over volume, new build |
|---|---|---|---|
| Write and flush, p50 in ms | 11.6 (7.1–12.9) | 5.4 (5.1–6.5) | 6.6 (6.5–7.1) |
| Random writes, depth 32, IOPS | 528 (289–706) | 2,577 (2,254–2,660) | 2,306 (2,142–2,575) |
| Random writes, depth 128, 4 volumes, IOPS | 1,846 (1,337–1,873) | 13,840 (10,320–14,700) | 13,050 (10,540–14,430) |
| Cold reads and writes, depth 32, 4 volumes, IOPS | 3,720 (2,978–3,882) | 6,893 (6,699–7,039) | 8,626 (7,674–9,430) |
| Sequential writes, MB/s | 128 (115–134) | 181 (177–189) | 152 (123–165) |

The costs, from one run of each build with 40 hosts and 647 children, at a load average of about 120:

| | 0.5.0 | Child streams |
|---|---|---|
| First write to a stream of an image | 8–18 ms | 31–44 ms |
| 40 concurrent first writes, median | 0.03 s | 0.17–0.54 s |
| Idle CPU of an appliance | 0.056 cores | 0.19 cores |
| Descriptors of an appliance | 638 | 1,037 |
| Resident memory of an appliance | 42 MB | 54 MB |
| Bookmark after an appliance was stopped | 1.7 s | 2.9 s |

## Limits

- Without a quorum of the recovery etcd, the first write to a stream of an image fails.
- Once a child exists, a read of an unwritten range takes two requests.
- If an overlay is damaged on every copy at the upgrade, the copies repair each other only in
  [some cases](bugs/conversion_loses_block_that_another_copy_has.md).
