# Five assumptions about S3, etcd and block devices were wrong

Found by a model's comparison of the code with the references.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| No default endpoint in China and other AWS partitions | One domain for every region | The region's prefix selects it. | `AmazonEndpointTest` |
| Uploads failed just before a lock's end | The store's clock, which may be 15 minutes ahead, had passed the deadline. | After that error, the object is stored without a lock. | `LockThatHasEndedByTheClockOfTheStoreIsOmitted` |
| An etcd over its quota stayed read-only after the repair | The manual omitted the alarm. | It has the commands. | None |
| A request above 2 MiB would be repeated for ever | gRPC refuses it with the code that etcd also uses for its quota. | The message decides. | `OversizedRequestIsRefusedForGoodUnlikeOneOverTheQuota` |
| Zeroing and direct I/O failed with sectors of 16 KiB | Both were aligned to 4 KiB. | Zeroing uses the device's size, and such a file uses the page cache. | `test_device_with_sectors_above_4096_bytes_is_zeroed_and_verified` |
