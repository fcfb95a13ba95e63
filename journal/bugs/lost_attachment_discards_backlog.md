# An empty source etcd made every running host discard its backlog

**Found by** a model tester, in 3 of 3 runs.

**Symptom.** The source etcd was replaced during a link cut. The whole cut became a gap, although the hosts and their spills were intact.

**Cause.** A host attaches again when etcd lacks its attachment or its term. Every stream then opened the new epoch, which turns its uncommitted batches into dirty blocks.

**Fix.** If the new epoch directly follows the host's own, no other writer has had one, and the streams keep theirs, as they already did for a joining stream's request. A stream whose batch is rejected still asks for a new one.
Replaying the queue as a stored backlog was not built: it would need the same condition, and more code.

**Test.** `LossOfTheAttachmentKeepsThePointsOfALinkCut`.
