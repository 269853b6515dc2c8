# Services on real hosts

**The problem.** Other projects' users have met these faults, and a script for each showed it in Baton too. A log that nobody read stopped a server, so one death then halted its group. SIGHUP killed a gateway, which never served a renewed certificate.
A want of memory was named nowhere, `memory.high` was ignored, and a TAK bridge never noticed a silent server.

## Output that nobody reads

| option | verdict |
| --- | --- |
| Ask `poll` before each write | A long line still blocks, and so does a file on a disk that hangs. Not built |
| `tracing-appender` | It covers the log alone. A server that restarts on the same full pipe would hang at "is listening", and one that fails would hang at its last words. Not built |
| **A queue of 1 MiB and a thread for each stream** | Chosen, for `serve`, `gateway`, `bridge` and `record` |

A start, an end and a panic wait up to a second for their lines, and only once if the reader is stuck. The price is that SIGKILL may lose the last lines. Other commands still wait for their readers, since their output is their result.

## Signals and certificates

SIGHUP has two meanings. From a hook it means "reload", and from a terminal it means "end". So it stops a process only if standard error was a terminal and no longer is one, which also keeps `nohup` working.
Nothing needs reloading: handshakes read the certificate's files at most once a second, and a pair that does not match is passed over. `--cot-client-ca` is still read only at the start, and systemd renews a `LoadCredential=` only with a restart.

## Memory

The lower of `memory.max` and `memory.high` counts, less what the kernel cannot reclaim, and swap counts only within `memory.swap.max`.
A read that waits for memory still fails as `unavailable`, since another region may yet be let go, and its message now names the cause. These were tried with imitated files, and with no real control group.

A CPU quota is only warned of in the manual. The gateway's four workers and eight heavy threads are unchanged.

## A silent TAK server

The bridge pinged only when it had nothing else to send, so it now pings between its rounds too. A server need not answer pings, and dialling such a one every minute would replay its events each time. So silence counts only once a server has answered.
A gateway still holds the feed of a TAK client whose relay swallows its bytes, since a client need not send anything.

## Checks

Each script now passes on real processes. The bridge dialled again after 45 s of silence. In a terminal, a server outlived SIGHUP and stopped cleanly when the terminal was closed.

One slow clock shows in `clock_error_seconds` and its alert, but `baton status` still does not name that server, even when a second one halts the group.

Two tests failed on four overloaded cores, and neither was changed. `test_under_a_limit_on_address_space_watches_that_do_not_fit_are_refused` failed twice, and the one failure that was kept is its own wait for the refusal running out. By itself it passes in 65 s, before and after these changes.
`now_has_every_acknowledged_write_while_servers_return_from_an_outage` failed twice, and passed by itself. One failure was its `clock start` coming too late. The other's message was not kept.
