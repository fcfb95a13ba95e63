# An archive never resumed after a gap

- **Symptom:** `archive` seed 366: the base failed without end with "has restarted from a disk that lacks point".
- **Cause:** The base was planned as the difference from a pin that the copy refuses to read. That error is retryable, so the full base was never tried.
- **Fix:** Such pins are not used.
- **Test:** The scenario `archive`.
