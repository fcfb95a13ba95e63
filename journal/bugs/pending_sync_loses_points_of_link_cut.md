# A change to `sync` during a link cut lost the cut's points

**Found by** a model tester, in two forms. In both, a held bookmark of the cut failed.

## A clean restart after the change

**Cause.** A backlog that was only in the buffer did not delay the session, so that began without the link. A stop stores no batch of a stream that is in a session, and so none of the asynchronous ones before it.

**Fix.** The stream holds its writes at the change, as before, but begins the session only once its earlier batches have committed. Until then, a stop stores them.

| Option | Verdict |
|---|---|
| Store the session's batches too | Rejected. The next process acknowledges asynchronously while the recovery site has no session, and would then replay one. |
| Store only the batches before the session | Rejected. A relay can still deliver the session's first batch after that check. |
| Stay asynchronous while the link is stalled | Rejected. A slow link would still lose the buffer's points. |

**Cost.** One more round trip for the writes that wait at a change to `sync`.

## A stopped host that starts after the change

**Cause.** The coordinator gave a host the unsent ranges of its downtime only in asynchronous mode, because their watermarks would end a sync session.

**Fix.** It gives them in every mode. The host omits them only if the stream has a session of the present mode, which it reads after it has fenced the coordinator's epoch.

**Limit.** That host holds its writes and records nothing until the link returns, as every synchronous host does, because the coordinator may have begun a session for it. A host that is still asynchronous because of its spill has no points for that time.

## Tests

The scenarios `link_cut_mode` and `link_cut_late_start`, which failed 2 and 5 of 16 seeds before.

## Still open

A later model tester found that a host that starts during the cut records no watermarks until the link returns, because `may_record_locally` requires asynchronous acknowledgements.
Another host with a spill still acknowledges writes then, and those get no point. No fix was tried.
