# Matching md and btrfs members by their own UUID hid the wrong devices

Found by an independent model tester on `0c6509e`.

**Symptom.** After a member was rebuilt, its old clone was visible, and the array started on it if the devices attached over 30 s late. That delay alone
started a half-protected mirror without its protected member. A clone of a btrfs stayed hidden after `btrfstune -U`, and an attached volume took `LABEL=`
from a linear device on top of it.

**Cause.** Since `91ad43a`, the guard recorded only a member's current `UUID_SUB`, which a rebuild changes and `btrfstune` keeps. That commit also raised the
`link_priority` of attached volumes above that of the devices on them.

**Fix.** A member's record has both `UUID` and `UUID_SUB`. An array's other members [wait for the attached ones](../device-identity.md). A device-mapper
device that exposes the content of the attached volume below it has a higher priority, unless it is a snapshot. The priority alone was not enough, because
the record of that content hid the device as a clone.

**Test.** `test_arrays_wait_for_their_attached_members_and_devices_keep_their_identity`, and the boot test in the same file.
