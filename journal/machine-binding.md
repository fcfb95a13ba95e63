# Binding a host to its machine

A clone with current state files sends what the host sends after a power loss, so it replaced a silent host
([the bug](bugs/cloned_host_replaces_running_host.md)). These identifiers were considered; none was measured.

| Identifier | Verdict |
|---|---|
| The address, or a MAC address | It changes with DHCP, bonding and a replaced adapter, so a healthy host would wait. |
| A random file | A clone copies it. |
| `/etc/machine-id` | A clone of the disks copies it, and a stateless system changes it at each boot. It is the fallback. |
| The SMBIOS UUID | Chosen. Only root can read it, so the systemd unit copies it to the runtime directory. |

The binding is per host, not per attachment, so that a move needs one command whatever the number of groups. `host accept` names the machine, because a
clone and a replacement can both be waiting. Writes wait instead of failing, so that applications on the new hardware continue without a restart.

An emptied source etcd at first bound any machine that had not been told to wait, such as a clone that started afterwards. Keeping the binding at the
recovery site was rejected, because a move would then need the link. Instead, the state files name the machine of the last attachment, and a splitter on another machine
asks for `host accept` by itself (`test_clone_that_starts_after_the_loss_of_etcd_does_not_get_the_name`).
