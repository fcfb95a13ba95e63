# `install.sh` kept an edited `data_directory`, but reset the unit's access to it

Found by an independent model tester: `install_revokes_access_to_data_directory`. Version 0.4.0 reset both, and so lost the edit.

**Cause.** The script's drop-in had the inventory's value, not the merged one. With `ProtectSystem=strict`, the appliance could not write after its next restart.

**Fix.** `deployment merge` writes the resulting value to a file, which the script reads. It costs nothing.

**Test.** `test_unit_can_write_to_the_installed_data_directory`.
