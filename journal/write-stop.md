# Cancelling a workflow across a cut link

## Problem

A planned failover and a rollback stop the hosts through the specification. After a link cut, the recovery site cancelled the
workflow and said that production continued. The hosts stayed blocked until the link returned, and no command could release
them. The simulation allows requests to stall during a workflow and heals every link, so it saw neither the outage nor the
wrong message.

## Options

| Option | Outcome |
|---|---|
| Correct only the message | An asynchronous group would still stop for the length of a WAN outage. |
| Hosts resume after a timeout | Wrong: the recovery site may have failed over just before the cut, and a planned failover would lose the later writes. |
| The source site votes, and may abort until it has voted (kept) | One more WAN round trip and etcd transaction. The timeout only decides when to abort. |

As in any two-phase commit, a cut between the vote and the decision blocks the hosts. That interval is about one round trip,
where it was the whole drain. Only the source site knows whether it has voted, so its status says whether the hosts will resume. Version
0.5.0 [ends that block too](bugs/lost_write_stop_decision.md): by itself for a rollback, and on the operator's command for a planned failover.

`volume grow` had the same shape: the recovery site committed a size before the host had agreed. The host now extends its file,
or checks its device, first. A command that fails after that leaves a longer file, and the volume keeps its size.
