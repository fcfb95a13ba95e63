# `latest` returned a point from an earlier period of production

**Symptom.** After a switchover without the link, `image open --at latest` served the last point of the new direction's previous period of production, without a warning.

**Cause.** `latest` is resolved only in the active direction, whose journal has no point of the current pair epoch until its hosts reach it. Only `failover` checked that.

**Fix.** `resolve_point` waits up to 2 s for a point of the current pair epoch, and otherwise refuses `latest`, as it does in a direction without any history.
That covers `image open`, `point resolve` and `rollback`. A failover keeps its own check, because sync sessions can extend the older point.

**Rejected.** With a warning, a script would still get the outdated image. The other direction's last point lacks the writes since the switchover too, and a rollback to it would discard them.

**Test.** `test_latest_does_not_go_back_after_a_switchover`.
