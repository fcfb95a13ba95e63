# Five misleading answers of commands (open)

Found by an independent model tester on `0c6509e`.

**Symptom.** The retention shortfall stays after `journal_size` is raised. `group set-mode sync` waits on a paused group. The status does not name a
version mismatch. `appliance remove` promises to rebuild an only copy. A rollback's question omits the volumes that it leaves unchanged.

**Cause.** By reading: only a trim clears `is_size_limited`, and the source site does not read `is_paused`. The others were not traced.

**Fix.** None is merged. Clear that flag in `update_group`, and refuse the change of mode.

**Test.** None.
