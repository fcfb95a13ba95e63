# Failed syncs discarded a stream's only copy

**How it showed.** `random` seed 53000257, with one copy: half of a disk's syncs failed for 4 s, and the stream restarted from empty.

**Cause.** After recurring I/O errors, `CopyStore::open` takes another one for damage. The only member's unreadable sectors are masked, so its I/O
errors are failed writes. Only child streams were exempt.

**Fix.** Every only member is exempt.

**Test.** The seed.
