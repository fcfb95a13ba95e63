# A stream that was never served waited for `copy declare-lost`

**Symptom.** etcd was lost after a new stream's first copy set was committed, and before its sole member had created the copy. After `site recover`, the empty stream waited for consent (`random` 48200428 with restricted faults).

**Cause.** A catalog can lack a stream's first checkpoint, so the import gives every stream one. That marks it as served.

**Fix.** It adds none if no disk has a copy and the sole member has the group's catalog, which an empty or unmounted disk lacks.

**Rejected.** The coordinator's `history_ids` do not show that a stream was served, because they follow the copy sets.

**Test.** `StreamThatWasNeverServedNeedsNoConsent`.
