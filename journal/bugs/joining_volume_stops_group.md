# A joining volume stopped the points of its group

## Symptom

During the initial copy of an added volume, a clean stop of its host left the group without new points. So did a stop while that volume was missing.
Its hung disk kept the group in `sync_pending`. A silent host that had no other volume made the group `lagging`.

## Cause

Only the rule for offered points knew that nothing needs a joining stream. The detachment, the stores of the group's record, the coverage proxy, the lag
and the change to asynchronous mode all waited for every stream or host. A stream that needed a new epoch also gave one, and a gap, to the others.

## Fix

Each of those now leaves a joining stream out; `docs/internals/source-site.md` lists the rules. The recovery site can admit a stream while the host still
takes it for joining, so the detachment names the streams that it has not drained. A host that the change to asynchronous mode has left out can continue
its sync session, so a stream is admitted only when an offered point contains its older sessions.

## After a change of the source coordinator

The new one had no report of such a silent host, so the change to asynchronous mode needed `--stopped-host`.

Two fixes were first designed and rejected without being built. Each could let a required stream keep its sync session after the change to asynchronous mode.

| Design | Flaw |
|---|---|
| The attachment record stores that the host's last report had no range. | A restored source etcd has the flag and the old specification, although the stream was admitted since. |
| The recovery report lists the joining streams without a range. | The host may still report to a deposed source coordinator, and `is_deposed_source_coordinator` is no fence, so that report can admit the stream. It also needs the link, whose loss is the usual reason for the change. |

The source site now commits its consent before it forwards a report that can admit a stream (`src/source/stream_admission.h`). A deposed coordinator cannot commit, and
none consents while the group is leaving synchronous mode. Whatever revokes the detachments of a restored etcd also makes the list incomplete. If nothing has revealed that restore,
it is no worse than a backup from before `volume add`, which lacks the host altogether. The cost is one commit per added stream, without which the stream is not admitted.

## Test

`test_joining_volumes.py`. Each case failed before its fix.
