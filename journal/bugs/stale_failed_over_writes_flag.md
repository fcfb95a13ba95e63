# A failback left `has_failed_over_writes` set

Found by a model tester.

**Symptom.** After a failback, a coordinator of 0.6.0 ran the next failover. After another upgrade, a takeover was a site conflict, although only one site had written.

**Cause.** Only the next failover cleared the field, and 0.6.0 preserves it.

**Fix.** The failback and the acceptance of a takeover clear it too. It still stayed set if 0.6.0 ran both the failback and the next failover. So it now has a generation, and ends with a higher `restore_generation` of any stream, which every release's failback stores.

**Test.** `test_takeover_after_a_failover_by_the_previous_release_has_no_conflict`.

**Cost.** None.
