# A disk's evidence records what the host did

## Problem

After a power loss, a start must know whether acknowledged writes can be missing. It inferred that from the stored mode and from its own configuration. Five scripts of model testers
showed states in which neither describes the previous process: a pending `sync`, an initial copy, a removed volume, an edited `write_through`, and a repair that a mode change cancels.

## Options

| Option | Result |
|---|---|
| Add a condition for each state | Rejected: the stream changes between synced and cached acknowledgements in six places, and none of them stores anything. |
| Store a flag, and hold writes until its removal is durable | Rejected: each of those places would need a wait, and a hung state file would stop the writes that a change to `async` is meant to release. |
| Store a flag, and sync every write for as long as the file may hold it | Chosen. One test of a boolean in the turn of the reply enforces it, whatever has changed the policy. |
| Always make remote clients stale after a power loss | Rejected: synchronous clients would need a confirmation although they have lost nothing. |

`syncs_every_write` is set after a sync of the volume that began when writes were already being synced. An absent field, and a damaged slot, mean that writes may be lost.
Release 0.6.0 preserves unknown fields, so after a downgrade it can rewrite a state with an outdated flag. A start therefore drops the flag if neither the stored mode nor the configuration can explain it,
which leaves that case no worse than in 0.6.0. So the field needs no cluster version.

The same rule has two more uses. The flags for the `before-resync` hold are set by every start with unconfirmed marks, and cleared by the repair that has run. A failback discards a trusted volume's
fingerprints with its first write, instead of with its intention to write.

The simulation checks at each power loss that a volume whose state file has the flag holds every acknowledged write.

## A trap

An idle unprotected volume never wrote its write log, and an empty log means a power loss. Once such a volume's start decided about its clients, a plain crash would have made them stale.
Its start now writes one record (`test_crash_without_power_loss_keeps_the_idle_remote_client_of_a_removed_volume`).
