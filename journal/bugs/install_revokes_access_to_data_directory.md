# Open: `install.sh` keeps an edited `data_directory`, but resets the unit's access to it

Found by an independent model tester: `install_revokes_access_to_data_directory`. It was not run under systemd. Version 0.4.0 reset both, and so lost the edit.

**Cause.** `deployment/generator.cpp` puts the inventory's value into the script's drop-in, not the merged one. With `ProtectSystem=strict`, the appliance then
cannot write after its next restart.

**Not attempted.** `deployment merge` would have to give the script the merged value.

**Test.** `test_command_interference.py`, expected to fail.
