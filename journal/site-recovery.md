# Catalogs and an explicit site recovery

## Problem

The operator accepted an old recovery etcd by deleting a file on each appliance. Each appliance then offered its stored specification, the
coordinator merged it field by field, and each stream's copies polled each other for later views. Nothing waited for all the evidence, and
only the specification was stored. Five open bugs followed from that: expired points returned without a volume, an appliance that the
snapshot lacked lost its writes, a late appliance fenced production, later holds and salvage images were lost, and a restored source etcd
covered for a dead host.

## Decision

Each recovery appliance stores every group's records whole, and one command polls them all before anything is decided.
`docs/internals/catalog.md` describes it. It deletes `etcd_guard`, `spec_archive`, `spec_merge`, the offers under `lost_specs/`, the
revisions per setting and per stream, and the four polls of `view_election` that handled a restored copy set.

| Question | Chosen | Rejected |
|---|---|---|
| A catalog's revision | The highest etcd revision of its keys | A counter in each transaction. An idle group commits once a minute, so one appliance on a restored etcd would pass it at once. |
| Two branches within one epoch | Detect them by writers and view identifiers, and ask | The highest revision. A late appliance with more restarts would replace the writes of a site that has continued. |
| An atomic import | Mark the site record and rewrite the store's identifier, which every transaction already has as a condition | Ordering the writes. The key sweeper and the overlay collector act on partial states. |
| An omitted appliance | Always quarantine, unless the stream has waited for it | Comparing its catalog with the imported one. Writes within one view leave no trace in a catalog. |
| An empty etcd | Accept it, and name the command in the status | Refusing it. `group create` on a rebuilt site would stop working. |
| Saving | After the change | Before a copy acts on it. A full disk could then never trim. |

## What stays automatic

The review proposed to replace nine modules. Five remain, because the command cannot do their work:

| Module | Why |
|---|---|
| `spec_recovery`, `spec_history` | After a restore of the site with its disks, no catalog knows of the loss. Hosts replicate again as soon as the link returns, so waiting for a command would offer points without an added volume. The coordinator now selects one specification whole. |
| `lost_trims` | A crash can come between a trim and the save of its catalog. |
| `ordering_repair`, `restart_witness` | Hosts are not on the roster, and may be down. A source site that refused an old etcd would stop synchronous production, and one that ignored it would offer wrong points to an operator who omits the command. |

`store_site` also stays. It detects a wrong configuration, and the command uses it too.

## Scale

One run with 400 groups of 1,000 bookmarks, on a machine with a load average of 75 to 200: the catalogs took 13 MB per appliance, and
`site recover` on an empty etcd took 177 s. The poll took 4 s of that. Saving was not measured apart.

## Wrong guesses

- The overall revision seemed enough to detect any lost transaction. In the simulation, a running appliance committed a copy set to a restored
  etcd before its watch noticed, which raised that revision. The catalog now also has the revision of the command log.
- An appliance that has been down since the snapshot accepts it, and starts a view if it was the only member. Deleting `etcd-progress` used to
  declare the restore before that. A runbook that prefers an empty etcd seemed enough, but an independent model reviewer got outdated reads with
  all appliances running. A starting appliance now asks its peers. It can still start alone, since a plain restart must not wait for them.
  Its disk and the snapshot then equal those of a plain restart, so no local check can fix `MemberThatWasDownSinceTheSnapshotServesNoOutdatedDataWithoutItsPeers`. A fix must
  wait for a peer, the source site or the operator's consent, which leaves a lone surviving appliance unavailable until then.
- I then tried that wait: a sole member started no view from its disk until another appliance had answered a ping, or the other holders were declared lost. The test above passed, and so did the recovery site's
  other 466 unit tests and 120 seeds of all scenarios. But the member served its outdated data as soon as the newer appliances started, since they answer pings while they refuse etcd.
  The evidence must be that a peer has accepted this etcd, which I did not build. With it, a site of two appliances with one down would need `copy declare-lost` for every group after a restart of the other, and synchronous
  production would wait until then. That is an ordinary double fault, while the bug needs a restore that the manual forbids, so the attempt was not kept.
- Treating an additional image at an equal revision as a lost deletion refused a correct etcd in a unit test. It now only breaks ties.
