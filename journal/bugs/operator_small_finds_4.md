# Five misleading answers of commands

Found by an independent model tester on `0c6509e`.

**Symptom.** The retention shortfall stays after `journal_size` is raised. `group set-mode sync` waits on a paused group. The status does not name a
version mismatch. `appliance remove` promises to rebuild an only copy. A rollback's question omits the volumes that it leaves unchanged.

**Cause.** By reading: only a trim clears `is_size_limited`, and the source site does not read `is_paused`. The others were not traced.

**Fix.** A larger `journal_size` clears that flag, and a paused group refuses the change of mode. The status names the other version,
`appliance remove` refuses an appliance with an only copy, and the question lists the unchanged volumes.

**Test.** `test_node_of_another_version_is_not_called_down`. The other four fixes were confirmed by reading the code.
