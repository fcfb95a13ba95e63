# A restored site creates a deleted fork again

Found by a model tester.

**Symptom.** A backup named a fork that a later one had replaced, and that the operator had deleted. After the restore, `archive export --at latest` gave the later fork's old data, while the health was `ok`.

**Cause.** A site looked for the current directory only if its empty one was the group's first, since a new fork is empty too. The recreated fork had low definition numbers, so the later fork still replaced it.

**Fix.** Every site with an empty directory adopts the current one, unless its fork records that as a predecessor. This also applies while a stream has no primary.

**Test.** `test_backup_that_names_a_deleted_fork_continues_the_current_one`.

**Cost.** One listing before a fork's first definition.
