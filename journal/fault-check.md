# The independent fault check

The harness was written from the promises and the command-line contract, by a model that had written none of the product.
`docs/promises.md` has the checks and the final results.

## Decisions

- **One client machine.** Histories from several machines would need a bound on clock skew, and the runs make clocks jump.
  So one machine runs every load and reaches the NBD sockets through socat. That adds a network hop between a write's
  acknowledgement and the issue of its dependent write, so a misordering shorter than that hop goes unseen there. The runs on
  one machine and the simulation have no such hop.
- **The lag flag is checked against images, not against `lag_seconds`.** A sample with `lagging: false` is a claim about
  writes, and the next image of `latest` must honour it.
- **A new history after each rollback and failover.** Both drop acknowledged writes, so the checked result is copied to files
  and becomes the next history's initial content. That allows many cycles in one run.
- **A third group with a write cache.** After a power loss an asynchronous volume may lack acknowledged writes, which the
  checker cannot tell from a bug. One asynchronous group therefore uses `write_through` and gets every check. The other keeps
  the default, and must only have valid content and converge to production.
- **Disks are replaced, and bytes flipped, only while no copy is missing.** Otherwise the fault could destroy the last copy,
  which no promise covers. On loaded machines this guard skips many replacements.
- **The load keeps running through a failover.** The first version stopped it first. Its drain took 30 s in synchronous mode,
  so the partition had healed before the failover began, and the split-brain case was not tested.

## Findings

No run found a violation of P1 to P5. The first run on separate machines (18 minutes, 13.2 million writes, 2,053 images) showed
these limits of availability, of which the first two were then fixed:

- An appliance that the admin client reached, but that was cut off from its site's etcd quorum, received and failed every
  retry, although two healthy appliances existed.
- While two recovery appliances were cut off from each other, a group with history reported `initializing` for 9 s.
- A partial partition can stop the points for as long as it lasts: for example, when the sequencer's machine reaches the
  hosts but not its own site, or when relays cannot reach a primary copy that its own site still reaches. The group was
  flagged as lagging. Both cases were fixed later: an appliance without etcd refuses to list coordinators, and loses its
  groups to peers that have etcd (scenario `isolated_coordinator`), and a recovery appliance without the link loses its
  roles to peers that have it (`partial_link`).
- With the recovery disks near saturation, backups left the in-sync set for a second or two without an injected fault.

The harness itself had three faults. Their fixes came after the runs that showed them, and the last two have not been run on
separate machines since:

- A load that was stopped while it connected failed, and that was reported as a violation.
- The final run reported one violation: a test image's point was refused as trimmed. The image had been revoked for a full disk
  0.26 s earlier, just after the harness had checked for that. It now checks after the refusal.
- The injector did not restart a splitter that was still draining after SIGTERM. It stayed down for 76 s, which explains the
  final run's longest gap, and delayed that group's last failover until the source site was back.

## The code against the specifications

| Area | Read | Result |
|---|---|---|
| NBD | Negotiation, STARTTLS, flags, error numbers, block status, FLUSH across connections | No mismatch |
| etcd | Linearizable reads, transactions with an unknown outcome, watches across compaction and leader loss | No mismatch |
| TLS | Verification of peers, key updates, `close_notify`, the AES-GCM provider's nonce and tag handling | No mismatch |
| `fsync` | Directory syncs, a sync at reopening, failed syncs | One mismatch, below |
| io_uring | Not used | |

After a failed `fdatasync`, Linux marks the unwritten pages clean and keeps them. The journal rewrites such frames, but a
restarted splitter would have compared the cached data with the recovery site's and found no difference, until eviction changed
the volume. `File::sync` now drops the file's cached pages on failure. No test covers this: it needs a failing block device.

## Not covered on real processes

The load issues no FLUSH, trim or zero requests. Torn sectors, failed syncs and changes of mode or membership during faults are
left to the simulation and the other system tests.
