# Why the checks of 0.3.0 missed its lost writes

## Problem

Version 0.3.0 (`ef0524e`) lost no write in 102,480 random seeds and over an hour of faults on real processes. Short scripts then lost flushed writes
in a failback, had a half-overwritten volume served, and made a write of a closed connection replace a later one.

## Causes

The checks covered P1 to P5, which describe replication and images. No check asked what a workflow leaves behind.

| Fault | Why no check saw it |
|---|---|
| A failback destroys unreplicated writes | The simulation and the harness compared production with the recovery site after the failback, and never read the saved files. One system test searched them for one block. |
| A repeated failover, an exclusion or `verify` abandons data | The model began a new history at each failover and forgot the old one. |
| A half-overwritten volume is served | The simulation listed such volumes in `overwritten_volumes`, skipped them, and began the next history from whatever they held. |
| `volume remove` alters a point | Images with an excluded host were not remembered, and no host was excluded in a seed that could remove a volume. |
| Sizes and volumes differ between a point and production | `oldest_restorable_point` kept every restore after the last change of the volumes. |
| An old disk is replicated; `volume accept` restores the middle of a resync | Disks were replaced in an idle, fully replicated group, and never between two workflows. |
| A write of a closed connection follows a later one | Clients drained before they reconnected, and used only the appliance in the URI. Where one had abandoned writes, the simulation killed the host, with a comment that nothing else would stop them. `tidemark-check` lets an unanswered write take effect at any later time. |
| A write is applied twice | Each read was checked alone, and both values are possible while a write is in flight. |

Several of these exemptions had a comment that correctly described the product. The model had been fitted to the product, and not to
what an operator expects.

## Options

| Option | Result |
|---|---|
| Add the sequences to `random` | Its checks of points run during workflows, so the model must know each outcome in advance. A cancelled or replaced workflow has two. Only the preservation check went there. |
| Extend `concurrent_commands` | It has no model of content, which is why it can send anything. |
| One step at a time, with the model updated after each outcome | Chosen, as `operator_sequence`. |

The preservation check lists the held bookmarks and salvage images and reads them. It does not trust a command's result, which may
be lost. It requires a whole volume in one image: blocks that are spread over several would not start a database.

## Failures on 0.3.0

For these runs the check also laid the saved files of 0.3.0 over the failover image and over production. A seed stops at its
first violation, so frequent faults hide rare ones.

| Scenario and seeds | Violation | Seeds | Example |
|---|---|---|---|
| `operator_sequence`, 20000000 to 20001499: **770 fail** | A failback cuts over after a later failover | 220 | 20000006 |
| | A repeated failover holds nothing | 194 | 20000024 |
| | A failback destroys production content, in 28 seeds after an interrupted rollback | 201 | 20000007, 20000172 |
| | `verify` holds nothing | 102 | 20000027 |
| | An excluded host's last image is not held | 27 | 20000239 |
| | `volume accept --keep recovery` gives an inconsistent volume | 15 | 20001243 |
| | `volume remove` alters a point | 8 | 20000108 |
| | A replaced disk is replicated | 3 | 20001338 |
| The same with `--workflows old_volume`, 20002000 to 20002499: **201 fail** | Among them: a wrong failover image; wrong production after a failback | 4; 1 | 20002251; 20002325 |
| The same with `--workflows rollback`, 20003000 to 20003499: **206 fail** | Among them: a half-overwritten volume is served | 2 | 20003472 |
| `reconnecting_clients`, 20000000 to 20000999: **133 fail** | A closed connection's write follows a later one | 133 | 20000028 |
| `interrupted_writes`, 20000000 to 20000399: **120 fail** | The same, at the recovery site; a write is applied twice | 115; 5 | 20000000; 20000089 |
| `rewritten_volume` with its points checked, 20000000 to 20000099: **49 fail** | A point of an old disk stays offered | 49 | 20000001 |

The fault harness failed in 3 of 3 runs, at its first repeated failover. Its reconnecting clients found nothing in 528 trials under
random faults before that, and a violation in 2 of 2 batches of 12 trials while an appliance was suspended for 5 s.

## Siblings in the fixes

The same checks then ran on the fixes. A seed replays only on the commit of its time.

| Fault | `operator_sequence` seed |
|---|---|
| An empty disk was replicated after a crash, if the volume held only the data of its initial copy | 20020548 |
| The same after a stop with the link down, after `volume accept`, and after a failback: no fingerprint remained, and all differences were in marked regions | 20052187, 20052449, 20061979 |
| A host that one failover included and the next excluded was never compared | 20061229 |
| An old disk without a state file was replicated over a volume of zeros | 20201015 |
| A failover with a silent host held none of the other hosts' later points; found by reading | 20030011 |
| `volume accept --keep recovery` found no image of an excluded volume after trimming | 20100542 |
| `salvage open` listed a removed volume | 20040315 |

A later review of `a410f7f` found more by reading. All but the last two were then reproduced on real processes.

| Fault | Why no check saw it |
|---|---|
| A stopped host lost its state files and started while cut off. It acknowledged writes as if unprotected, and a failover served a page without its log record, in both modes. The first fix still trusted an empty source etcd, and a state file from before the group. | No check combined a lost state file with a cut-off host. |
| A lost state file also readmitted the clients from before a failback. | No client outlived both. |
| `volume remove` ended the refusal of an old disk. `group delete` deleted salvage images without `--force`. | No check followed those commands. |
| An abandoned rollback left a restored log volume beside an unrestored data volume. | Each volume was checked alone. |
| A failover that replaced a planned one still counted as drained, so the failback saved too little. | The planned one must stall after its drain. |
| One TCP client's new generation readmitted another at the same address. | It needs two clients at one address. |

## Wrong guesses

- Random faults with reconnecting clients never applied a write twice in 2,000 seeds. The appliance must fail within the
  milliseconds between a commit and its reply, so `interrupted_writes` starts the fault from the write.
- A failback that is still in transit may take effect after a later failover has returned. The two commands are concurrent, so
  that is no violation.

## Two earlier changes of tests

| Commit | Finding | Now |
|---|---|---|
| `79d16ee` raised `lag_limit` to 5 s in `isolated_coordinator` | Weaker than its reason required. With the drawn limits, 1 of 1,700 seeds fails, with a round trip of 200 ms and a lag of 1.64 s after points had resumed. | Raised only over that link. |
| `a3a48e9` undid flipped bits after 4 s | Weaker: damage never reached a later trim, rebuild or restart. The fault model needs the undo only when a stream has one in-sync copy. | The timer is gone, and so is the excuse for a mismatch in `verify` after a flip. 800 seeds with flips pass. |
