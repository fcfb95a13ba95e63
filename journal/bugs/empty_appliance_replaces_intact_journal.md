# An empty appliance that started first replaced an intact journal

Found by a model tester.

## Symptom

A site with standby hosts lost its etcd and one disk. That appliance started first, and the other site created the group again. `site recover` succeeded, and
the second appliance abandoned the only copy of the failed-over writes.

## Cause

Only the appliances that had registered in the new etcd were asked for catalogs, and an empty disk has no roster.

## Fix

The appliances of the source site's placement must answer before the group is created again, and before `site recover` succeeds. See [the design](../lost-groups-and-restored-sites.md).

## Test

`test_empty_appliance_that_starts_first_does_not_replace_the_group`, `test_group_is_created_again_once_its_lost_appliance_is_omitted`.

## Cost

A site that is rebuilt with fewer or renamed appliances needs one `site recover --without-appliance`.
