# The admin API, the command line and the dashboard

## One table

The operations have four descriptions: HTTP routes, OpenAPI, commands and manual pages. Routes and OpenAPI paths are
computed from `admin_operations.cpp`. Commands need prose and examples, so they are declared separately, and a unit test
compares their parameters with the table. That test failed on its first run: `group.delete` had gained `force` minutes
earlier. Result schemas are written by hand, so a system test calls every described operation and validates the answers.

CLI11 parses one command's options, but does not select the command. Options may come before the command words, and
`appliance` is both a daemon and a prefix, so a scan picks the words first. The words after `--` bypass CLI11, which reads
`[a,b]` as a list and would split a check such as `sh -c '[ a,b ]'`.

## Finding an appliance

A suspended process accepts TCP connections, so a successful connect proves nothing. Trying endpoints in turn costs a full
timeout for each suspended one. Sending the request to several is wrong for anything but GET. The client races TLS
handshakes instead, 100 ms apart, and sends the request once.

A rollback can take hours, so requests have no timeout. A second connection polls `/healthz` to tell slow from suspended.

## Dashboard authentication

| Option | Outcome |
|---|---|
| Client certificate in the browser | Works, but needs a PKCS#12 import, so a printed link cannot open the page. |
| Token in the fragment, kept in local storage | No CSRF and no sharing across ports, but the page's files must be public. |
| Single-use link, exchanged for a cookie | Chosen. It needs an `Origin` check, which a browser with a certificate needs too. |

Sessions live in one appliance's memory. In etcd they would survive its loss, but the URL would not, and signing in would
then need etcd.

## Certificate expiry

The first version warned only about the answering appliance and the client, which left out the splitters. Reading the
peers' expiry from their TLS sessions was rejected: connections outlive a renewal, so the warning would stay. Nodes now
report their own expiry in host reports and ping replies.

## Dashboard at 100 groups and 6,000 volumes

`cluster up --hosts 100 --groups 100 --volumes-per-host 60 --volume-size 4MiB --splitter-buffer 8MiB --appliances 4`, idle,
with headless Chromium on the same 32-core machine. Other work kept the load average near 90. Three runs each:

| Action | Seconds |
|---|---|
| `group list` (both sites) | 0.22, 0.20, 0.23 |
| `host list` | 0.15, 0.21, 0.18 |
| `/metrics` (138 KB) | 0.45, 0.32, 0.23 |
| Reload the group overview until its last row shows | 0.73, 0.42, 0.36 |
| The same for the nodes page | 0.43, 0.41, 0.45 |

Filtering the overview took 17 to 109 ms per keystroke. No paging was needed.

The API lists writes only forwards, and an idle group has two points a second without a write. "Previous write" is
therefore an exponential and then a binary search, which takes one request when writes are dense.

## Configuration files

Of 25 respellings of the sample splitter file, 12 loaded and 13 were refused with the file and line: non-ASCII or empty
names, missing keys, and text that is not TOML. None crashed. The hint about quotes first appeared on every syntax error,
which misled for a stray Markdown fence; it now appears only on a line that assigns a key.

## Not tried

The deployment guide was followed with the installed package and the `tidemark` user, on loopback addresses of one machine.
That machine has no running systemd, so the units have only passed `systemd-analyze verify`.
