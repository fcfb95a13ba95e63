# `apply` lowers an archive's retention, or replaces the archive, silently

Found by a model tester.

## Symptom

Lowering only `retention` in an exported file lowered `archive_retention` from 90 to 30 days. A new URL detached the archive without a question.

## Cause

The exported `archive_retention` is the larger of the setting and `retention`, and only differing keys were sent. Only the value `none` counted as a removal.

## Fix

`archive_retention` is sent with every change of `retention`. Any change of an existing archive needs a confirmation.

## Test

`test_apply_keeps_the_archive_retention_of_its_file`, `test_apply_asks_before_it_replaces_an_archive`.

## Cost

A script that changes an archive's URL with `apply` needs `--yes`.
