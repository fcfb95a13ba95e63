# An abandoned request read its base revision late

Found by the simulation (`random_standby` 70007689), where it counted as a fault of the model. [A model's review of that change](../loosened-tests.md) reproduced it on real processes.

**Symptom.** An API request without `Tidemark-Base-Revision` waited for a cut link. Its client gave up and ran another command. When the link returned within 8 s, the first one took effect last.

**Cause.** The appliance reads the revision for such a request, which needs the link too. It then took that late revision for one of the request's arrival.

**Fix.** The request is dropped if its connection is closed when the revision has been read. A caller that is still connected is concurrent with every command so far, so either order is right.
For the other direction, the receiving process reads the revision, because only it has the connection. The parts of `POST /v1/failovers` are documented to continue, and still do.

A deadline of 2 s for the read was the first idea. It would fail callers that still wait, and miss a shorter cut.

**Test.** `test_abandoned_request_does_not_follow_a_later_command`.

**Cost.** A client that closes its connection right after sending a change can lose it for one round trip longer. A client whose closing does not reach the appliance still needs the header.
