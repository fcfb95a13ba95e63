# Catching up on nearly full disks

## Problem

With the largest journal that fits, a burst started a lag that rose without end. At full size, such disks wrote and read 3.5 times what they received while they were behind.
Many small journals on a short disk stalled too. [maintenance-cost.md](maintenance-cost.md) has both reproductions in `tidemark-trimming-bench`, called "large" and "small" here.

## Cause

A trace of every merge showed it. A quarter of `journal_size` was reserved for the backlog of trimming, so on such a disk no journal had spare space. In the large case, garbage was held at 6 MB
beside 25 MB of live data, and a merge copied two to six bytes for each that it freed. Trimming waited for those merges, and the 40 MB of the reserve filled with untrimmed log.

That log and garbage are the same space, because a trim keeps each segment as a file of a layer. As log it gains nothing. As garbage it lets files empty before they are copied.

## Design

A journal's spare space includes its backlog reserve, free or not. What garbage takes of it is subtracted from the backlog that slows appends. The growth of the log up to its share stays reserved.

Small journals were also limited by steps, since each costs about five syncs whatever it frees. So a merge waits for a quarter of the log during a backlog, a copy's step can be overtaken for up to 4 s
unless it has a backlog, the copies that trim most keep their reserves longest, twice as many steps run at once, and kept points leave room for the logs' growth.

## Measurements

Simulated time, one seed each. Differences under about 5 s are noise. The small case shows the lag at second 130, which is 55 s after the burst.

| Variant | Large: catch-up, s; fullest disk of 256 MB | Small: lag, s; fullest disk of 170 MB |
|---|---|---|
| Before | Never, with a lag of 54 s; 252 | 60, rising by 1 per second; 145 |
| All growth of the log is spare, and appends stop at half of the reserve for pins | 5; 253, and writes were refused | 22; 167, and writes were refused |
| That, without the threefold garbage of a backlog | 5; 250 | 38; 165 |
| That, with it, stopping at the whole reserve, and with the larger merges | 4; 250, and writes were refused | 20; 166 |
| Only the quarter is spare, with the larger merges and the order of steps | 9; 249 | 33; 152 |
| The same without the order of steps; without the larger merges | | 39; 59 |
| The same with 8 steps instead of 4 | | 32 |
| The reserves go to the copies that trim most, with 4 steps; with 8 | | 29; 15 |
| **That, and kept points leave room** | **4; 245** | **7**, with a saturated disk |

A [later fix](bugs/pins_of_a_gap_fill_the_disks.md) made those 8 s and 6 s. On disks of 240 MB with the default journal, the catch-up after a link cut of 40 s stayed at 16 s, and a burst still left no lag.

## What failed

- **All growth of the log as spare space.** A trim leaves the log up to 3/16 below its share, and appends refill that without a backlog, so nothing slowed them.
- **A copy's own backlog as spare space, whatever the disk lacks.** The small case reached a lag of 12 s, but filled 168 MB: garbage of six times the backlog is not bounded by the disk.
  Using it only for the size of steps gave 26 s.
- **Taking the missing space from the copies with the least backlog.** A busy copy lost all its spare space after each trim. The lag was 32 s.
- **Merges that copy up to half of the journal's share of the available space.** They went on to fuller files. The lag was 29 instead of 15 s, and the large case took 16 s.

## Costs

- Such disks fill further: in the large case 235 instead of 220 MB without a burst.
- Their backlog slows appends sooner, so a copy with slow reads there has less slack.
- Kept points take a fifth instead of a third of the room beside the live data, if that room is under about a journal.
