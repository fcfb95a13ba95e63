# A host below the trim point gets no priority, so points do not resume

Found by a model tester, after a review of the design.

## Symptom

Two hosts wrote 1 MB/s each over a link of 2.1 MB/s, with a journal of 6 MB. After an outage of 10 s on one host, the latest point did not advance in 96 s.

## Cause

The send horizon was off once the lowest coverage was below the trim point, so that a host returning after hours would not stop the others.
The other hosts' writes then moved the trim point about as fast as the returning host approached it.

## Fix

Below the trim point, the horizon is the trim point. The coordinator measures 4 s without it first, and removes it for 20 s whenever it neither keeps the group's rate nor speeds up the trailing host.

| Option | Verdict |
|---|---|
| Always wait | A host that its own network limits would stop the others for its whole catch-up, with an idle link. |
| Wait only within 30 s of the trim point | It does nothing after a longer outage, where a nearly full link needs it most. |
| Wait while the group's rate stays above 80% | Built first. It failed 2 of 28 seeds: the summaries count bytes before compression, so the rate fell by 20.3% on a full link. |
| **That, or the lowest coverage advances 1.2 times as fast** | Built. 32 of 32 seeds pass. |

## Test

The simulation's `trimmed_catch_up`, and `CatchUpPacerTest`.

## Cost

On a full link, the other hosts keep their writes in their spills until the returning host reaches the trim point, so `--exclude-host` has older points meanwhile.
Beside a host that cannot use the link, they wait for 4 s of every 24.

## A host that gains no rate

The tester's script, on real processes, still failed in two of four runs on busy cores. Sampled every second, the returning host committed about 1 MB/s whether or not the other waited.
Its appends often waited for the log limit, since one batch is a sixth of that journal.
So each trial ended the wait, although a trim point that stands still was all that the host needed.

Within 30 s of the trim point, the others now wait without a trial. That also covers a host that falls just below the trim point again, so the lifetime of a priority is gone.
The script then held in four of four runs on busy cores. Test: `StreamNearTheTrimPointHasPriorityAtAnyRate`. A slow host there delays the others as it does above the trim point, until their spills are three quarters full.
