# The full site on one machine

## Forty groups

`bench/run peak-40-groups` fell 36 s behind. The suspects were trimming through etcd and the append throttle. The cause was
the number of streams: a group with one host was split into 15, so the site had 600 streams and 1,200 copies, each with
batches of about 40 KB and segments of 200 KB. The recovery appliances' event loops used 4.2 cores instead of 0.4, and their
etcd 3.7 instead of 0.1 (a shared machine). In one run the loops missed pings, which changed views, which woke every copy
again; appliances were still reported as down 90 s after the load had ended.

The stream count now depends on the hosts of the site, not of the group.
