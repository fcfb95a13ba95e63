# Which devices belong to a protected md array

## Problem

Attached devices appear late in a boot. After 30 s, md starts an array on whatever members it has: an unprotected member, whose writes no point gets, or an
old clone. Each fix that chose the devices to hide [broke another case](bugs/outdated_member_clone_replaces_array.md).

## Options

Only the first two and the last were built.

| Option | Result |
|---|---|
| Hide every device with the array's UUID | An unprotected member never joins, even if it is the newer one. |
| Hide the devices with a protected member's own UUID | A rebuild changes that UUID, and 0.90 metadata has none. An unprotected member still starts alone. |
| Also keep a member's earlier UUIDs | It misses clones from before the protection, or of a disk that was replaced under another path. |
| Refuse to protect part of an array | An array can be created or extended on an attached device later. A degraded array, or one whose volumes are added one by one, would be refused. |
| Record the array, and hide its other members only until md holds the attached ones (kept) | md then compares the members' event counts, as on a machine where all disks appear at once. |

A running array replaces its record, so this also covers volumes in files and members on other layers. The first version recorded only running arrays. Its
test showed that `install.sh` then hands an unprotected member to md before the first `attach`. So a new backing device's superblock creates the record too.

## Cost

An array with a lost volume no longer starts degraded by itself. One that the boot requires is not recorded, because waiting would end in emergency mode.
md can still fail an attached member of a running mirror, and a restore still leaves an unprotected member unchanged; `device list` names such members.

## The test's initramfs

`update-initramfs` took 528 s of the longest guest test's 1,159 s, in one run at a load average of 60 to 80. The guest now saves that command's inputs, and the same
command runs natively in a chroot of the image: 23 s with the extraction, in one run at the same load.
