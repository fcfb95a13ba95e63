# Production adopts an ended drill's directory

Found by a model tester.

**Symptom.** A drill ran while production's archive was detached, and production's journal trimmed the last archived term. With the same URL again, production wrote to the drill's directory.
`image open` and `archive export` at a time during the drill gave the drill's data without a warning.

**Cause.** An unverifiable log adopted the current directory, as a restored one does. It was unverifiable there too, so it restarted in place. A site whose directory was deleted adopted a drill's as well.

**Fix.** An unverifiable log adopts nothing, and restarts in place only if the group has no fork. Otherwise it [forks](../archive-forks.md#when-the-objects-cannot-decide) from its own directory.
A site with an empty directory does not adopt a fork that began beside another writer.

**Tests.** `test_production_with_a_trimmed_journal_adopts_no_drill` and `test_production_with_a_deleted_directory_adopts_no_drill`.

**Cost.** In a group with a fork, an unverifiable log uploads a full copy of every stream, and leaves another parent that never expires.
