# Matching md and btrfs members by their own UUID hides the wrong devices (open)

Found by an independent model tester on `0c6509e`.

**Symptom.** `outdated_member_clone_replaces_array`: after a member is rebuilt, its old clone is visible, and the array starts on it if the devices attach
over 30 s late. That delay alone starts a half-protected mirror without its protected member. `btrfs_with_new_uuid_is_hidden`: a clone stays hidden
after `btrfstune -U`, and an attached volume takes `LABEL=` from a linear device on top of it.

**Cause.** Since `91ad43a`, the guard records only a member's current `UUID_SUB`, which a rebuild changes and `btrfstune` keeps.

**Fix.** None is merged. Match the pair of `UUID` and `UUID_SUB`, and keep earlier pairs while a backing device has that `UUID`. `91ad43a` stays,
because without it a plain reboot can start a mirror on an outdated member.

**Test.** None.
