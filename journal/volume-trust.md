# One state machine for a volume's trust

## Problem

Version 0.3.0 decided whether to serve and replicate a volume from 13 fields that eight files changed. Five faults were
reproduced on it with default settings, while all of its own checks passed.

| Fault | Cause | Why the checks missed it |
|---|---|---|
| A half-overwritten volume was served after `failover --exclude-host` or a forced delete | "Being restored" was a property of the group, so it ended with the group's restore, and not with the volume's | No schedule dropped a rollback in its overwrite phase. The oracle ignored a volume during a restore and then believed the file. |
| The disk from before a failback was replicated over current data | The state counter also advances while the link is down, so the abandoned disk had the higher one; a different generation meant "compare and replicate" | Old disks were only put back within one generation, with the link up |
| `volume accept --keep recovery` restored the middle of a resync | It read the stream's head | Every test created a bookmark first, so the head was a point |
| Points from an old disk stayed offered | A decision, in old-disks.md | The scenario suspended the point checker for exactly that time |
| An intact file was refused after `tar`, or a power loss after a clean stop | A modification time counted as proof | The simulated disk never lost one |

## Decisions

**States.** `VolumeTrust` stores a baseline (new, unknown, provisional, known) and, beside it, whether the volume is partly
overwritten. A flat enumeration was the first plan. It fails because a rollback that resumes after a crash needs the baseline's
comparison too, and must return to that baseline.

**Lineage.** Three checks replace the counter alone: the epoch of the last batch that a splitter wrote, the generation of the last
failback, and, between a restore and the next epoch, the GSN to which the volume was restored. The first version refused any disk whose
stream had records of a later generation. A random seed then hung: a host that one failover included and the next excluded is documented to come back
untouched. The specification now says which streams a failback overwrote, which also works with the link down.

**Withdrawal.**

| Option | Verdict |
|---|---|
| No points until the comparison ends | A gap of hours after each crash of a large host |
| The host reports the interval, and the coordinator stores it in etcd | Batches travel faster than reports, so the earlier point could be trimmed before anyone knew that it is needed |
| **Flags in the batches, and intervals in the stream's summary** | Chosen. A point cannot be offered without its flag, and pins and offers are functions of the summaries. |

The cost is the one that old-disks.md names: one corrupt production block withdraws correct points. They remain available with
`--exclude-host`, and production still has their writes.

**Synchronous mode.** Refusing a volume that differs in a marked region would refuse every crash with a write in flight. Copying
from the journal is right for both causes. It is wrong only if the recovery site has lost acknowledged writes, so the write log
now has the committed position, which makes that check exact after a process crash. The first simulation run failed 7 of 60 seeds
on the oracle's assumption that whatever a crash leaves in the file stays there. Two of them showed a gain: an unflushed write from before the mode
change, lost with the power, came back.

Writes in synchronous mode used to be applied before the epoch was open and resynced in whole blocks, which could carry an old disk's
bytes around a small write. They now wait, as their acknowledgement did anyway.

**Found by the new oracle:** a volume that only held the data of its initial copy had no fingerprint, so an empty file passed for it while
its regions were marked. The initial copy now supplies fingerprints.

## Marked blocks after a clean stop

A stop that cannot drain keeps its marks, and the comparison skips them. An old disk that matched its fingerprints and differed only there was
replicated unasked, although its modification time had changed (`operator_sequence` 23012662 on `95ad185`; 2 of 20,000 seeds on `a410f7f`).

| Option | Verdict |
|---|---|
| Refuse every difference after a changed modification time | It refuses an intact volume that was stopped with the link down and then archived, and does nothing for a block device. |
| Look for the differing block among the journal's older versions | An old disk can be older than the retention. |
| **Store a digest of the marked blocks at the stop** | Chosen. With the comparison of the unmarked blocks, it covers every byte, and it needs no link. |

The stop reads at most 1 GiB, for at most 5 s. Without a digest, a file with changed attributes is refused, as in 0.3.0. Scenario `marked_volume`
returns with the old or the intact file. After a crash there is no digest; the write log and the fingerprints are then the evidence for the marked blocks.

## Siblings found by a review

| Fault | Change |
|---|---|
| A volume without a state file was served as unprotected while no appliance answered. A coordinator covered for its detached host, so a failover had a data page without its log record. | A missing state means an unknown membership. An unprotected volume gets a state file too, so only its first start needs an appliance. |
| Losing the state file reset the restore generation to 0, and admitted stale clients | Protecting a volume without a state begins a random generation. |
| `volume remove` ended a refusal | The cause is stored in the unprotected state. |
| An abandoned rollback refused the data volume, and served the small log volume rolled back | Two barriers per host: every copy precedes every revert record, and those precede the end of "overwriting". |
| A host that one failover included and the next excluded skipped its comparison if the image was trimmed | That image is pinned until a splitter writes the stream again. Refusing instead would have hit every block device. It remains the fallback. |
| An empty source etcd listed no group, which counted as proof that a volume without a state file is unprotected | The listing says whether it may lack groups. |
| A file that appeared after the start skipped its comparison, because its pending admission counted as a refusal | A test of deferred writes found it. |
