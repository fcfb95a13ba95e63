# Three observations of earlier fault runs

An independent model tester reproduced each on 0.4.0.

| Observation | Result |
|---|---|
| A `latest` image differed from production after an overflow | No bug was found. In 3 of 3 overflows whose load ended during the resync, `latest` was the point before the gap. All 193 samples in which it differed were flagged as lagging, and all 1,066 checked images were consistent cuts. |
| A journal reached 1.32 times its size under kills | A bug: `coordinator_change_exceeds_journal_size`, in 7 of 8 rounds. It is fixed. |
| A volume without state files was not refused, in 1 of 8 runs | No bug was found. The local link delivers its batches in flight when it returns. With the link back first, 3 of 8 volumes were served, each equal to the recovery copy. With the splitter first, 12 of 12 were refused. |
