# What `failover --at latest` serves

## Problem

Watermarks trail acknowledgements, so the newest offered point lacks the last synchronously acknowledged writes. The
model-checked rule takes each stream up to the end of its last sync session of the newest common revision. The model has no
trimming, no rollback and no second failover, and each of them broke the rule on paper.

| Case | What goes wrong with the plain rule |
|---|---|
| Trimming | One stream's session ends early and trimming passes it. Another stream can begin the same revision later, so the early end might be needed at any time, and its pin could never be released. |
| Rollback | Host A commits its revert record inside a session; host B restarts first and commits its revert outside one. The cut has A rolled back and B not. |
| Second failover | The recovery site acknowledges after the commit but has no mode revision, so there are no sessions. |
| Interrupted failover | Some streams already have the revert record of the abandoned attempt, so their heads are not a cut. |

## Options

| Option | Outcome |
|---|---|
| Pin every ended session for good | Correct, but a group that was synchronous once keeps up to one extra copy of its volumes. |
| Release the pin when the source reports a later revision | Wrong: the other stream's batches can still be in transit. |
| Give the failed-over writers a mode revision | It would have to exceed every revision of a source site that is cut off and still changing modes. |
| Each stream contributes the maximum of the offered point, its session end and a recorded floor (kept) | Below. |

## The rule

Let P be the newest offered point. If some session ends after P, its host was still synchronous after P was granted. Leaving
the mode has two phases, so no host had acknowledged asynchronously since its own session began. A stream whose session
ended before P can therefore be read at P. Only ends after P need pins, and they are released as soon as P advances. "Unless
an offered point contains it" stops being a special case: the cut then has no overrides.

The floor is a pinned cut that a workflow records when it knows a consistent state that no point offers yet: the revert
records of a finished rollback, and the fenced heads of volumes that the recovery site served. While a rollback overwrites,
sessions are ignored, and a failover gets the undo point.

## Evidence

The argument is by reasoning; the model checker was not extended. `final_cut_test.cpp` has the trimming and rollback rows,
`test_workflow_faults.py` fails over in the middle of a synchronous rollback, and `test_workflows.py` repeats failovers.

## After a loss of the source etcd

The new record needs a new revision, because nobody knows which mode changes the old one had. A host that had attached again
then acknowledged writes in a session that no final point included until the last host had attached.

| Option | Outcome |
|---|---|
| Keep the session revision that the attaching host reports | Wrong for a host that was stopped while the group left the mode: its session would continue past the others' asynchronous writes. |
| Let a stream's end follow its later sessions | Wrong for the same reason. |
| Acknowledge nothing until every stream has the new session (kept) | A dead host stops the others' writes until the operator decides. Status names it. |

The same review found that the new record could be asynchronous although `group set-mode sync` had returned, if the recovery
etcd had not stored the mode yet. A session that is newer than the stored mode now makes the record synchronous.

## Time

One run, 40 hosts, 600 volumes of 4 MiB, 8 appliances per site, 40 ms link, 50,000 writes of history, on tmpfs. The 32-vCPU machine
was shared with builds and tests (load average 79). Each figure is the wall time of the command.

| Command | Seconds |
|---|---|
| `failover` at the newest point, at the oldest point, and at a bookmark | 0.72, 0.77, 0.76 |
| `failover` just after killing the source site and the group's coordinator | 0.82 |
| `image open` at the newest point, at the oldest point, and at a time | 0.09, 0.08, 0.12 |
| `rollback` to the oldest point, and its undo | 2.00, 1.84 |
| `failback` | 1.85 |

## A wrong guess

Workflows resumed after a change of coordinator, but their commands failed with "interrupted", on the assumption that only
faults change coordinators. A benchmark with 40 groups on an overloaded machine saw it with no injected fault. Attempts of
one command now share an identifier, which the intent and its result record, so the next coordinator answers it.
