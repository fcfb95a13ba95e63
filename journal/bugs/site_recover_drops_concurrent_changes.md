# `site recover` dropped changes that were committed during its poll

**Symptom.** On a site that still served, an image that was opened during the command was gone afterwards (`random` 47105385). A group that was deleted meanwhile returned.

**Cause.** The plan compares the appliances' catalogs with a read of etcd from before the poll. Any commit in between made an appliance's catalog the selected one, and the import then replaced etcd's later records.

**Fix.** After the fence, the import compares again. It keeps etcd's catalog if that lacks no change of the selected one, and skips a group that has a tombstone.

**Rejected.** A fence before the poll would stop a serving site for a command that then fails because an appliance does not answer.

**Tests.** `KeepsAPinThatIsCreatedDuringThePoll` and `DoesNotRestoreAGroupThatIsDeletedDuringThePoll`.
