# One object, written without the key, blocked every export

**How it showed.** A model tester stored a header with version 2 under an unused group id. `archive export` of a locked group failed.

**Cause.** An unknown version in any directory failed the listing of all groups, although nothing authenticates a header.

**Fix.** That directory is unreadable, like a damaged one. The authenticated cluster version of a definition still fails the listing.
A group whose other direction has no definition yet then needs its id as `--group`. See [the design](../archive-object-absence.md).

**Test.** `test_object_with_an_unknown_version_blocks_no_other_group`.
