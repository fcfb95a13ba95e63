# A site loss just after a switchover changes the mode

**Symptom.** A synchronous group switched over, and the new production site was lost at once. After `failover` and `switchover`, the group was asynchronous.
The status showed that mode, and neither command failed (`takeover` 81002522 on `3d571105`).

**Cause.** The activation carries the mode to the new source site. That direction's recovery coordinator learns it only from the site's next
report. Without one, `build_activation` took the mode that the direction had as a standby.

**Fix.** A coordinator that infers the activation from the streams stores the specification's revision. Until a report follows that revision, the direction inherits the
mode of the other one, whose source site is the surviving one. It also stores that mode as `initial_mode`, from which an empty replacement of the lost site starts.

**Other settings.** By the code, only the mode travels this way. The others follow `settings_revision` in either role, and a demotion ends a pause.

**The status** still showed the mode of the last report until the switchover back. It now shows the inherited one, which the scenario checks.

**Test.** The scenario `unreported_activation` failed in 16 of 16 seeds before the fix, and in none after it.
