# M167. A server whose name had an IPv6 address was unreachable, and a late address stopped it for good

**State:** fixed

**Found by.** Trials of the release.

**How it showed.** `status` called every server unreachable, and `amend` could not run. A `--metrics` address that was not up yet ended the server with 2, after which systemd does not try again.

**Cause.** A server with a name listened on IPv4 alone. A client reported it down when its first address failed.

**Fix.** It listens on both families. A dial tries every address without a rest, and only then reports. The address that last worked comes first. An address that is not up is bound with `IP_FREEBIND`, with a warning.

**Cost.** Where a firewall drops IPv6 silently, a new client waits 1.25 s before it tries IPv4.

**Tests.** `commands/addresses.rs`, and one each in `transport/src/dial.rs` and `listener.rs`.

**Attacked.** With both families on every name, on one name, and with IPv6 alone, `send`, `status` and `amend status` worked. Both tests of the command line fail on the release.
