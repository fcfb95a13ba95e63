# A pending bookmark of a lost term was never decided

**Symptom.** During a link cut the source site began new terms, and fixed a bookmark's point in the last. It then lost power, and its etcd was emptied or restored. The bookmark stayed pending.

**Cause.** A bookmark is decided by the first offered point at or above its GSN. No stream had seen those terms, so the site continued with a lower one.

**Fix.** The recovery report's `highest_term` includes the waiting bookmarks, so the existing check for a replaced etcd begins a higher term, and the bookmark fails. Comparing time labels
was rejected, because skewed clocks would fail a valid bookmark. A term more than 256 above those of the streams is ignored, since a client supplies it; such a bookmark must be deleted.

**A second case, found by reading.** Below the trim point a pinned point has no term identifier, and any bookmark of that GSN was accepted, even from another sequencer. The labels must
now be equal. Above the trim point, the identifiers were already compared.

**Tests.** `test_pending_bookmark_of_a_lost_term_fails`, `PendingBookmarksTest`.
