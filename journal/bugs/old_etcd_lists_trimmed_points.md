# An accepted old etcd lists points that the copies have trimmed

Found by an independent model tester (`restore_to_trimmed_point_after_etcd_snapshot_hangs`).

**How it showed.** After the operator had accepted a snapshot, `point list` offered points and bookmarks whose reads failed. A rollback to one kept production
closed without an end, and a failover to one closed the copies again and again.

**Cause.** The coordinator took the trim point and the pins from etcd alone.

**Fix.** Each primary reports its floor and the pins that it lacks. The coordinator raises the trim point, drops such kept points, and withdraws
such bookmarks and images. Until then a copy keeps its own pins, since one of them can be the newest point. A primary also refuses a
failover's revert to an image that it has trimmed.

**Test.** `test_points_that_were_trimmed_since_the_snapshot_are_not_listed`. `point list` makes that check itself, as every command that resolves a point does; it used to list such points for up to a second.
