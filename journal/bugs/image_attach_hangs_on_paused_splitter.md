# Open: `attach --image` of a btrfs with several members waits for a hung splitter

Found by an independent model tester, in 2 of 2 runs. The command returns once the splitter does.

**Cause.** `read_btrfs_uuid` reads the partitions of each connected device without a timeout.

**Next step.** Read in a child process with a timeout. It was not attempted, and has no test.
