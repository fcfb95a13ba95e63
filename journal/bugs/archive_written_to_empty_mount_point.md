# An archive was written to its empty mount point

**How it showed.** A model tester unmounted a `file://` archive for 4 s. No later point could be exported, although the status had no gap.

**Cause.** The store required only that its directory exists. It created objects below the mount, and later manifests named them.

**Fix.** The directory has a marker file. Once a store has seen it, each call checks it before and after its work.

**Test.** `DirectoryStoreTest.EmptyMountPointIsNotTakenForTheStore`.

Objects that are deleted later still go unnoticed until they are read, because the archive has no scrub.
