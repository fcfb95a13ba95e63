# A resumed plan repeats the failover of a renamed tier

Found by a model tester.

## Symptom

`plan run --at` failed at a check. The operator renamed the tier and resumed it. The failover ran again, and reverted the writes since.

## Cause

The progress file identifies a step by its tier's name.

## Fix

Before a run resumes, `update_tier_names` moves each group's steps to the group's present tier, and the hooks of a renamed tier with them. A refusal was rejected: its only way forward, `--restart`, repeats the failover.

## Test

`test_edited_plan_repeats_no_failover_when_it_resumes`.

## Cost

None.
