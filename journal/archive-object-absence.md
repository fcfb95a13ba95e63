# What decides that an object is absent

**Problem.** The S3 client took statuses for facts. The API reference allows 403 for a missing object, invalid XML with status 200, pages of delete markers, and new version ids in a copy.
MinIO with root credentials shows none of the first two, so no test did.

**Rule.** A complete, parsed listing of a key's versions decides its absence. An unreadable part is an error, never an older answer.

| Question | Choice | Rejected |
|---|---|---|
| The version after a 412 | The listing | A HEAD needs `s3:GetObject`, and requiring that would stop existing deployments at their first lost reply. |
| The store lists a version and reports it missing | One more read, and then it is lost | A permanent retry would never repair an object of which only the index entry is left. |
| Where another version replaces the named one | In the block reader, oldest authentic first | The store knows neither the keys nor `--as-of`, so it could return a forged or later version. |
| An unreadable group directory | It refuses the selection by name of each group that it may continue. An id overrides that. | Failing every command lets one object, written without the key, block every export. A warning exports older data with status 0. |

After a failure of the store, a directory may continue any group. If its objects are invalid, it may be a fork of the group with its prefix, or a direction that is otherwise missing.
A later group of the same name whose definitions are all damaged cannot be told from a foreign object, so it gives only a warning.

**Cost.** A read in a copied bucket takes four requests instead of one. A refused read takes one more listing.

**Not tested** against Amazon S3. `S3Proxy` gives MinIO the reference's replies. With the reference's four permissions, MinIO refused deletions until it also had `s3:DeleteObject`.
