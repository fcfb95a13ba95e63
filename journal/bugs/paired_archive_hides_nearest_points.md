# The passive direction's archive hid the nearest offered points

**Symptom.** In a group with standby hosts and an archive, a point in a gap or in the future was refused with "nearest offered point before: none".

**Cause.** `merge_resolution_errors` parses the neighbours from both directions' messages, and knew only the journal's form. A direction without a range answers
in the archive's form. The merge returned the passive direction's error whenever it could not parse one of the two.

**Fix.** It parses both forms. An error of the active direction that names no neighbours, such as that of an archived point that cannot be served, now also takes precedence.

**Tests.** `test_point_that_is_not_offered_names_the_nearest_offered_point`, `ResolutionErrorMergeTest`.
