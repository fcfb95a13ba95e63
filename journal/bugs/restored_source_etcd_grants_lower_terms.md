# Hosts discard every grant after a restore of the source etcd

Found by the simulation, `random` 45066835.

**Symptom.** The sequencer was in term 6 and the hosts in term 8. The group had no new points, and stayed `lagging`.

**Cause.** A host named its highest term only when it attached. Its attachment was still valid in the restored etcd, and term 8 had
reached no stream, so neither site knew of it.

**Fix.** Each `SyncHost` names the term. If a linearizable read shows a lower one, the host attaches again, which begins a higher
term. This needs no timer, and replaces the host's own comparison after an attachment.

**Test.** The scenario `lost_source_term`.
