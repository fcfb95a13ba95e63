# `attach --image` of a btrfs with several members waited for a hung splitter

Found by an independent model tester, in 2 of 2 runs. The command returned once the splitter did.

**Cause.** The check for conflicts read each connected device without a known file system, and had no timeout.

**Fix.** Child processes read them, and the check waits 10 s. A device that has not answered is skipped, like a disconnected one. What udev knows of it still counts.

**Test.** `test_images_of_layered_volumes_and_unrelated_disks_are_not_confused`.
