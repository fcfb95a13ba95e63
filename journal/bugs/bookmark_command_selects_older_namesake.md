# With one site down, `bookmark delete` acted on the older of two bookmarks

Found by a model tester.

**Symptom.** Both directions had a bookmark of one name. While the newer one's site was down, `bookmark hold` and `bookmark delete` succeeded on the older one.

**Cause.** The router compared the two only if both directions answered, and took any error for absence.

**Fix.** The rule of `--at` applies: if the active direction's bookmark precedes the last change of sites, the other direction must answer. Otherwise the command is refused, and names `--direction`.

The dashboard had the opposite fault: with both sites up, the buttons of the older row acted on the newer bookmark. They are now disabled.

**Tests.** `test_bookmark_from_a_disaster_hides_an_older_one_in_both_directions`, `test_bookmark_that_a_newer_one_hides_has_no_operations`.

**Cost.** During an outage, such a command needs `--direction` even if the name is unique.
