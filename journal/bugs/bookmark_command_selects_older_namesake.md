# With one site down, `bookmark delete` acted on the older of two bookmarks

Found by a model tester.

**Symptom.** Both directions had a bookmark of one name. While the newer one's site was down, `bookmark hold` and `bookmark delete` succeeded on the older one.

**Cause.** The router compared the two only if both directions answered, and took any error for absence.

**Fix.** The rule of `--at` applies: if the active direction's bookmark precedes the last change of sites, the other direction must answer. Otherwise the command is refused, and names `--direction`.

**Test.** `test_bookmark_from_a_disaster_hides_an_older_one_in_both_directions`.

**Cost.** During an outage, such a command needs `--direction` even if the name is unique.
