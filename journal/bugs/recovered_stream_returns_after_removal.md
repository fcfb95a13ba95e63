# A late appliance returns a removed volume to a failed-over group

Found by an independent model tester.

The merge returns every stream that was once recovered (`second_restore_drops_volume.md`), and a failed-over group merged a late appliance's specification.
That specification is now abandoned. `late_appliance_fences_production.md` has the fix, its test `test_late_appliance_changes_no_failed_over_group`, and what stays open.
