# `standby add` restores the settings of the last `standby remove`

**Found by** a model tester.

**Symptom.** After `standby remove`, `group update --retention 7d` and `standby add`, the old retention returned without a question, and deleted history. It showed in 5 of 20
attempts without a fault, and always if the removal had been interrupted.

**Cause.** A new pairing reuses the identifier of the removed one, and began at `settings_revision` 0. The removed direction's specification, cached or left over, then counted as newer.

**Fix.** The revision is never below the specification's own revision, which outlasts the pairing, and a new pairing advances it. The cached specification is dropped with the pairing.
A leftover standby direction now adopts the current settings too; with equal revisions it had kept its old ones.

**Cost.** None.

**Test.** `test_standby_hosts_that_are_added_again_keep_the_current_settings`.
