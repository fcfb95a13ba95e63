# An abandoned request without a base revision follows a later command

Found by the simulation (`random_standby` 70007689), where it counted as a fault of the model. [A model's review of that change](../loosened-tests.md) reproduced it on real processes.

**Symptom.** With the link cut, a source appliance gets `POST /pause` without `Tidemark-Base-Revision`, and the caller disconnects. `group resume` succeeds at the recovery site.
When the link returns, the group is paused.

**Cause.** `AdminService::route_at_current_revision` reads the revision at the command's site, and that read is repeated for 8 s. It then returns a revision that includes the later command.
The limit of 2 s applies only to the repetition after a conflict.

**Fix.** Open. None has been tried yet.

**Test.** `test_abandoned_request_does_not_follow_a_later_command`, whose case without the header is expected to fail.
