# The deployment guide, tried on separate hosts

Seven virtual machines followed `docs/deployment.md` step by step: one host, and three appliances per site with 40 ms between the
sites. They used the Debian package, Debian's etcd with the guide's `/etc/default/etcd`, and the example files with only the host
names changed. The machines boot without systemd, so each ran systemd 252 in a PID namespace, which started the packaged units.

Every step worked as written. After it, on a sparse 100 GiB volume: a reload and a restart of the splitter, a test image over
`nbds://`, a rollback (1.9 s), a planned failover, writes at the recovery site, a failback (1.5 s without writes) and `verify`. Each
hash matched.

Two things were wrong for a new user:

- `appliance list` showed `0.0.0.0:7443` as every API address. An appliance now advertises the host of its `address`.
- The runbook printed `nbds://` URIs without saying that they need a client certificate. The client's only message is a TLS alert.

`nbd-client` remains untried: the kernel was built without `CONFIG_BLK_DEV_NBD`.
