# One damaged object made every archived point of a group unavailable

- **Symptom:** `archive` seed 31, once the scenario damaged objects: loading the points failed although later ones needed no damaged object.
  Likewise, one group without a readable definition failed `archive list` and `archive export` for all groups at its URL.
- **Cause:** Listing read the time of each range's ends from the log, and each group's definition, and returned the first error.
- **Fix:** A point whose label is damaged gets a neighbour's time. An unreadable group becomes a warning.
- **Test:** The scenario `archive`, and `test_hung_store_and_unreadable_group_affect_no_other_group`.
