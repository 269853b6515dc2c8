# G3159. An expired token commanded through a gateway whose clock was slow

**State:** fixed in part

**Found by.** A tester of real hosts.

**How it showed.** The gateway's machine was an hour slow. Fifteen seconds after its expiry, a token spawned a vehicle.

**Cause.** Expiry was judged by the machine's clock, though the gateway knew the servers' time.

**Fix.** It is judged by the time that the servers last confirmed, carried on by the steady clock. Until they have told it, a person's write waits. By itself that would have made `--expires +30m` wrong on such a machine, where two errors used to cancel. So a gateway whose clock is over a second off keeps both times in `clock.json`, and `baton people` counts from that.

**Left.** A replay has no servers, and goes by its machine. So does `baton people` while no gateway runs, and so does a read through a gateway that has never heard a server.

**Cost.** Until a gateway has first heard the servers, a person's read waits for up to a second, and a write for up to the timeout.

**Tests.** `test_a_token_ends_by_the_servers_time_whatever_the_gateways_clock_says` failed without the fix, for a slow clock and a fast one. `test_an_expired_token_reads_nothing_through_a_slow_gateway_with_no_servers` is expected to fail.
