# Other writers of a volume, and the page cache

**Problem.** A volume was locked with `flock`, which only a second splitter respects. A mounted device could be protected, and the
mount's writes were missing from every image. Comparisons read through the page cache, so storage that had gone back below a cached
device compared as equal. The checks missed both: the simulated file system has one writer and a coherent cache, and the system tests
used files, whose cache is coherent with `cp`.

- A block device is opened with `O_EXCL`. The `flock` is gone there: udev postpones a device's events while one is held, and its own
  short shared lock could make a start fail.
- QEMU's two lock bytes are taken, and not the whole file, so that `qemu-io --force-share` can still read.
- A file that backs a writable loop device is refused at the start. Linux has no lock that stops a later `losetup`, or `dd`.
- Comparisons read with `O_DIRECT`. Evicting the range first was rejected: `POSIX_FADV_DONTNEED` skips dirty, mapped and partly
  covered pages without saying so.
