# An operator's request without decoded arguments aborted the appliance

**Symptom.** The first dashboard page of an operator ended the appliance with `cannot use value() with null`.

**Cause.** `check_operation` receives null for a summary, and for any request whose arguments cannot be decoded. Its check of an
operator's `hold` called `Json::value`, which throws for null.

**Fix.** It uses `contains`, like the check of the groups.

**Tests.** `test_operator_sees_only_its_groups_and_closes_only_its_images` failed with it. `AMalformedRequestOfAnyRoleIsRefused` covers the other path.
