# `point writes` skipped gaps and trimmed history without a word

A lead of an independent model tester.

**Cause.** The listing continues at the next offered range, and ends early if trimming overtakes it. The result looked complete in both cases.

**Fix.** It then has a warning. At first every gap had one, also that of a splitter's clean restart, which omits nothing. The coordinator now asks
the primaries whether a volume has changed in the gap.

**Tests.** `test_write_listing_warns_only_if_it_omits_writes` and `test_write_listing_warns_of_a_gap_only_if_a_volume_changed_in_it`.

**Cost.** One request per volume for each gap that a listing passes, until one has a change.
