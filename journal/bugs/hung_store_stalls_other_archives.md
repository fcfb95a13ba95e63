# A hung store stalled the archives in other stores

- **Symptom:** Found by reading the code.
- **Cause:** All archivers of an appliance shared its upload memory, snapshot slots and request threads, and held them while a request hung.
- **Fix:** Each bucket or directory has its own.
- **Test:** `test_hung_store_and_unreadable_group_affect_no_other_group`.
