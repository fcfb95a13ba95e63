# A deposed primary still supplied its stream's size

Found by a model's reading of the code. It was not reproduced on running programs.

**Symptom.** If a primary is cut off from its backup and from etcd, but not from the coordinator, `journal_bytes` and the log limits could alternate between its figures and its successor's.

**Cause.** The coordinator compared the view of a report only for its points.

**Fix.** A report from an earlier view than the stream's last summary counts as that of a backup.

**Test.** `DeposedPrimariesTest`.
