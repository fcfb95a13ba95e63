# S3 statuses and truncated pages decided whether an object exists

A model tester found these four by comparing the client with the API reference. See [the design](../archive-object-absence.md), which has the cost.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| One status 500 stopped a stream's archive | The HEAD after a 412 needs `s3:GetObject` | A listing replaces it | `test_lost_reply_needs_only_the_permissions_for_versions` |
| A lost object gave no gap and no repair | Without `s3:ListBucket`, its read gets 403 | A listing decides | `test_lost_object_is_repaired_although_its_read_is_denied` |
| A copy in another bucket exported nothing | References name version ids | The oldest authentic version replaces an absent one | `test_copy_in_another_bucket_exports_within_its_time` |
| An emptied URL "has objects but no manifest" | A truncated page of delete markers counted as an object | Every page is read | `test_url_with_only_delete_markers_is_reused` |
