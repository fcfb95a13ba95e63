# An image with `--exclude-host` made a time resolve to a later write

Found by an independent model tester, in 3 of 3 runs. The affected times spanned under a second.

**Cause.** An image at a write of the excluded host stores the preceding label of the other hosts. Every resolution took that for the write's own label.

**Fix.** The time of an image or bookmark counts only for requests that exclude at least its hosts.

**Test.** `test_image_without_a_host_does_not_change_the_time_of_its_write`. There is no cost.
