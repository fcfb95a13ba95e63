# The pin of a final cut paired its base point with a later time

Found by an independent model tester, in a random run.

**How it showed.** A synchronous group had a silent host for 17 s, lost a volume to `volume remove`, and failed over. A time 15 s into the silence then opened the image from before it, without a warning.

**Cause.** A final cut has the time of its last write. Its pin had that time with the GSN of its base point, and the removal's bookmark was made from the pin. Bookmarks and pins serve as labels, so the time seemed to lie inside the range.

**Fix.** A cut keeps the label of its base, and its pin has that.

**Test.** `test_time_of_a_silence_is_in_a_gap_after_a_removal_and_a_failover`. There is no cost.
