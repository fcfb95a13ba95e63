# A late appliance cancelled a running `volume add`

Found by an independent model tester (the second test of `test_second_restore_drops_volume.py`).

The merge erased a joining stream, because it assumes that the hosts follow the lost specification. Such a specification is now abandoned instead of merged;
`late_appliance_fences_production.md` has the fix, its tests and its cost.
