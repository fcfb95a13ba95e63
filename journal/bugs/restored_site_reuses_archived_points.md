**Fix.** At the recovery site, `site recover` reads each group's archived definition, and begins an epoch above those of its points. The source site has no access to the archive, so the recovery
coordinator reports the archive's last term if the journal lacks it, and the source site begins a higher one. A bookmark that is older than the journal's range at its point is refused if the archive
has another identifier for that term. An epoch from the clock was rejected: it has only 12 bits.

**Open.** Points are still reused without `site recover`, with an unreadable archive, if the archived definition (written every 4 s) has no point of the lost epoch, or if restored hosts
write before that report. The archive then has the lost history under those points. A complete fix begins no term before the archive has been read, which would make a failover depend on the archive.

**Tests.** `test_archived_point_reuse.py`. `test_restore_without_site_recover_exports_no_lost_history` is an expected failure.
