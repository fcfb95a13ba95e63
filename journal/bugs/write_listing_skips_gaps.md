# `point writes` skipped gaps and trimmed history without a word

A lead of an independent model tester.

**Cause.** The listing continues at the next offered range, and ends early if trimming overtakes it. The result looked complete in both cases.

**Fix.** It then has a warning. It costs nothing.

**Test.** `test_write_listing_warns_only_if_it_omits_writes`.
