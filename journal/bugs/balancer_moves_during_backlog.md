# The balancer moved primaries and copies of a healthy site that had a backlog

Found by benchmarks, where handovers at a load step raised the lag from 1 s to 38 s.

**How it showed on one machine.** Seven streams with skewed rates exceeded the link between the sites. Within 25 s, three primary roles
moved "because the stream is falling behind", one of them back again, and a copy moved for balance. None of that could help.

**Cause.** One stream's backlog was enough for a handover that improved the balance, and balancing went on during a backlog.

**Fix.** That rule is deleted. A backlog causes a change only if most streams of one appliance have it, and the target does not. Nothing
moves for balance while a backlog grows.

**Test.** `LoadModelTest.ChangesNothingWhileOnlyOneStreamIsBacklogged`. The stall of 38 s itself needs separate machines, and was not measured again.

**Cost.** A site that is overloaded from the start is balanced later, so its peak rate can be lower.
