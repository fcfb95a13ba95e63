# The design journal

Each entry records one decision: the problem, the options with their measurements, what failed, and why one option was chosen. An entry describes the
code at the time of that decision, and a later entry can replace it. The [manual](../docs/README.md) describes the present product.

[bugs/](bugs) has a short file for each bug, with its symptom, cause, fix and test. [Known issues](../docs/known-issues.md) lists the open ones.
A script that a tester wrote to show a bug is not in this repository, even if its name starts with `test_`.

Commit ids between the releases 0.5.0 and 0.6.0 mostly name development builds that are not in the repository's history.

## Ordering and points

- [Ordering writes across hosts](ordering.md)
- [The path of a grant](grants.md)
- [Streams, batches and the execution model](streams.md)
- [Replacing a slow sequencer](slow-sequencer.md)
- [Moving a sequencer within its term](sequencer-transfer.md)
- [Waiting for a late grant](late-grants.md)
- [Pacing the requests for grants](grant-pacing.md)
- [The cost of many hosts](many-hosts.md)
- [A consistent bookmark of several groups](group-bookmarks.md)
- [Application bookmarks, and bookmarks that stay pending](application-bookmarks.md)

## A host's write path

- [The splitter's write path](write-path.md)
- [Production volumes on a disk](volume-io.md)
- [A host on several cores](host-threads.md)
- [Where the host path spends its time](host-path-cpu.md)
- [Polling](polling.md)
- [Storing the marks of scattered writes](mark-appends.md)
- [Exact dirty tracking on large volumes](dirty-tracking.md)
- [Spilling to disk before dirty tracking](spilling.md)
- [Spilling by default, and across restarts](spill-by-default.md)
- [Recording without the link](recording-without-the-link.md)
- [What a module of the splitter may access](splitter-dependencies.md)

## Trusting a host's disks

- [What a host compares after a crash](crash-state.md)
- [Telling an old production disk from a crashed one](old-disks.md)
- [One state machine for a volume's trust](volume-trust.md)
- [The limits that remain on hosts](host-limits.md)
- [Other writers of a volume, and the page cache](exclusive-access.md)
- [Hung storage on a host](hung-storage.md)
- [Binding a host to its machine](machine-binding.md)
- [Pacing `verify`, and verifying in the background](verification.md)
- [A disk's evidence records what the host did](recorded-disk-evidence.md)

## Block devices and NBD clients

- [A block device that survives a splitter restart](attaching.md)
- [Block devices through the kernel's NBD driver](kernel-devices.md)
- [Which devices belong to a protected md array](device-identity.md)
- [Fencing NBD connections](connection-fencing.md)
- [What ends an NBD client](ending-clients.md)

## The link

- [Where a batch waits](transport.md)
- [The path of a synchronous batch, and of a catch-up](batch-path.md)
- [Relieving a slow appliance, and backfills under a backlog](slow-appliances.md)
- [Credits and connections](credits.md)
- [Congestion control between the sites](congestion-control.md)
- [Where a group's bandwidth limit is enforced](bandwidth-limit.md)
- [Isolation of groups on the link](group-isolation.md)
- [Initial copy, resync, rollback and rebuild](bulk-transfers.md)

## The storage engine

- [Journal layout: one log, with the replica at the old end](journal-layout.md)
- [Encoding of journal records](encoding.md)
- [The storage engine's block index](index.md)
- [Below the trim point: a replica in place, or layers](layers.md)
- [Partitioned layers](layer-partitions.md)
- [Pins: one store each, or a chain](pins.md)
- [Compaction that cannot fall behind](compaction-debt.md)
- [The disk work per replicated byte](maintenance-cost.md)
- [The journal of an idle stream](idle-journal.md)
- [Sequential reads of old images](image-reads.md)
- [Writes to images are child streams](child-streams.md)

## Retention

- [Choosing the trim point](trim-control.md)
- [Slowing appends when trimming falls behind](append-backpressure.md)
- [Trimming past a rollback](trimmed-reverts.md)
- [Thinning old history](thinning.md)
- [Waits and losses that remain at the recovery site](waits-for-the-operator.md)
- [Who may use the last free space of a recovery disk](disk-reserve.md)
- [When appends wait for a copy's trimming](trim-backlog.md)
- [Catching up on nearly full disks](short-disks.md)

## Copies and their repair

- [The copy protocol](copy-protocol.md)
- [Each copy computes for itself, or the primary ships the result](shipping.md)
- [Joining at the head](joining-at-the-head.md)
- [Rebuilding a copy under load](rebuild-under-load.md)
- [Healing copies under load](copy-scheduling.md)
- [Deciding that a copy is slow](slow-copies.md)
- [Balancing a site, and rebuilding on every appliance](balancing.md)
- [Recovery disks that go back in time](stale-disks.md)
- [Repairing frames from a copy that cannot vouch for them](frame-repair.md)
- [A parity sector per segment](segment-parity.md)
- [Corrupt data without another copy](lost-data.md)
- [Pacing the scrub](scrub-pacing.md)

## Writes that wait for the recovery site

- [Witnesses instead of etcd in the write path](commit-witness.md)
- [The latency of a commit, after etcd](commit-latency.md)
- [The latency of a failed-over write](failed-over-writes.md)

## The archive

- [The archive's format](archive.md)
- [Serving archived points](archived-points.md)
- [The order in which a rollback reads the archive](archive-read-order.md)
- [Locks, key rotation and the scrub](archive-protection.md)
- [One history per directory of the archive](archive-forks.md)
- [Which key encrypts, and what replaces a lost list of keys](archive-keys.md)
- [What decides that an object is absent](archive-object-absence.md)
- [The archive's obligations come from the offered points](archive-obligations.md)
- [Expiring a log that no snapshot point reaches](archive-log-expiry.md)
- [An archived image is a location and a GSN](archived-image-location.md)

## Rollback, failover and failback

- [Addressable cuts, derived pins and the failover planner](addressable-cuts.md)
- [What `failover --at latest` serves](final-point.md)
- [The undo point of a rollback](undo-point.md)
- [Rolling back some volumes](partial-rollback.md)
- [Points during a rollback of some volumes](points-during-partial-rollback.md)
- [Holding what a workflow abandons](holds.md)
- [Saving production before a failback](salvage-images.md)
- [Cancelling a workflow across a cut link](write-stop.md)
- [Automatic holds are planned by stream](holds-by-stream.md)

## Both directions

- [Two directions as one group](two-directions.md)
- [Standby hosts](standby-hosts.md)
- [Switching sites](switchover.md)
- [One resolver for both directions](one-resolver-for-both-directions.md)
- [A takeover is a vote](takeover-vote.md)
- [Discarding content only with a record about it](unsaved-content.md)

## The control plane

- [Many groups at one site](control-plane.md)
- [The cost of many groups](pacing-idle-groups.md)
- [Appliances that reach etcd but not each other](contested-leadership.md)
- [Catalogs and an explicit site recovery](site-recovery.md)
- [Health from positive evidence](reported-health.md)
- [Rolling upgrades](rolling-upgrades.md)
- [What a coordinator module may access](coordinator-dependencies.md)
- [The cluster version of a new deployment](initial-cluster-version.md)
- [A change of volumes takes effect at a granted GSN](volume-changes-at-a-grant.md)
- [Lost groups and restored sites](lost-groups-and-restored-sites.md)
- [What `site recover` assumes about the disks](possible-restores.md)
- [Restores that lose a switchover](lost-switchovers.md)

## Interfaces

- [The admin API, the command line and the dashboard](admin_interfaces.md)
- [Repeating admin operations](operation-ids.md)
- [One guard for destructive commands](command-guard.md)
- [The operator role](operator-role.md)
- [`apply`](apply.md)
- [Recovery plans](recovery-plans.md)
- [The dashboard of a large site](large-dashboard.md)
- [Test writes for a status](status-evidence.md)
- [Limits that testers listed as bugs](stated-limits.md)

## Testing and tools

- [Deterministic simulation](simulation.md)
- [The seed sweeps](seed-sweeps.md)
- [Release checks of 0.6.0](release-checks.md)
- [The independent fault check](fault-check.md)
- [Why the checks of 0.3.0 missed its lost writes](missed-faults.md)
- [Reviews of changed tests](changed-tests.md)
- [Intermittent failures of the system tests](intermittent-failures.md)
- [The tests that were loosened up to 0.6.0](loosened-tests.md)
- [The load generator and the history checker](load-generator-and-checker.md)
- [The local launcher and its link shaper](local-cluster.md)
- [The deployment guide, tried on separate hosts](deployment-trial.md)
- [Libraries for hand-written containers and process creation](libraries.md)

## Measurements of the whole system

- [The baseline](baseline.md)
- [End-to-end speed](speed.md)
- [The figures of version 0.3.0](figures-0.3.0.md)
- [The figures of versions 0.4.0 and 0.5.0](figures-0.4.0.md)
- [The figures of an earlier build of 0.6.0](figures-0.6.0-development.md)
- [The full site on one machine](full-site.md)
- [A site of 256 hosts and 513 groups](large-site.md)
- [Keeping copies while the site is overloaded](overloaded-site.md)
- [First runs on separate machines](separate-machines.md)
- [Where the time of the main job goes](where-the-time-goes.md)
