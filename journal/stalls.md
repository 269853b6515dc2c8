# Saying that a group has stopped

**The problem.** A liar wedged every region of a world. No server logged a warning, and `baton status` exited with 0, because it
asked only whether a quorum of replicas answered and stood as voting. They all did.

**What counts as a stall.** Lag does not: a world that is making up an outage is hours behind and healthy. A replica is stalled
when a tick has been due for 3 s by its group's clock and it has committed nothing in that time. A client could compare two
surveys instead, but would have to wait between them, and could not tell why. Only the replica has the ballot that shows why.

**Whose word to take.** The other figures in a status are believed when f+1 replicas give them. That rule is wrong here.

| a region is stalled if | hidden by f liars | faked by f liars |
| --- | --- | --- |
| any replica says so | no | yes |
| f+1 say so | no | yes, with one honest replica that is cut off or catching up |
| 2f+1 say so | yes, with one honest server down | no |
| **f+1 say so, and at most f deny it** | no | no, if the honest servers answer |

The tests in `commands/status/tests.rs` try the last rule at f = 1, 2 and 3, with up to f honest servers down or cut off.

**The alert** carries the reasons in an annotation. As labels they would end it and start another whenever a round failed differently.

## The finer rules at format 10

A server whose address is a name listens on IPv4 and IPv6, and is called down only when every address of that name has failed. If `--listen` or `--metrics` names an address that the machine
does not have yet, the server warns, and listens from the moment that it comes up (on Linux).

The service loads `firewall.nft` with nftables, which lets each address open 100 connections a second to the server's port. A firewall that flushes all rules must include that file. The server accepts 750 a second. It has the kernel ignore a faster flood, but
[not every one](../docs/known-issues.md), and warns if the kernel refuses, as a recent one does unless the server has `CAP_NET_ADMIN`. The service gives it no such power, so there the firewall is the only defence.
Leave `net.ipv4.tcp_syncookies` on. Load the kernel's `tcp_bbr` module, and list `bbr` and `cubic` in `net.ipv4.tcp_allowed_congestion_control`. The server asks for BBR for bulk between servers,

`baton serve --metrics 127.0.0.1:9400` serves two pages, with no password. The metrics are at most
about a second old, and asking for them does not touch the thread that runs the ticks. `/healthz` says `ok` only once the server has heard a quorum
of each of its groups since it was asked, which in a pause can take a fifth of a second.

`/healthz` is 200 when every one of the server's groups can count on it. Otherwise it is 503, with a line for each reason.
Use it to wait until a server is ready. Never restart a server because of it, since a healthy server in a halted group also says 503.

| it says | which means |
| --- | --- |
| `catching_up`, `rejoining` | it does not vote yet: see [Replace a disk](../docs/operating.md#replace-a-disk) |
| `doubtful` | its vote counts only in a larger quorum: see [After a power cut](../docs/operating.md#after-a-power-cut) |
| `not in its seat` | it is a newcomer, and the region has yet to hand the seat over |
| `stalled for 7 s` | see [A stalled region](../docs/operating.md#a-stalled-region) |
| `cut off from servers 0, 1` | it has not heard from more than f of its group for about a second. That shows in a pause too |
| `the council: cut_off` | it has a seat on the clock's council, and has heard no quorum of that for 2 s |
| `it has not heard its groups for 5s` | it seemed well, but could not confirm that: it is cut off or very busy |
| `3 s behind` | its next tick has been due for 2 s or more, by its group's clock |
| `3 s into a sync of its disk` | it follows its groups, but its own votes have waited for its disk for 2 s or more |
| `restoring` | it votes, but its disk lacks some of the last `keep_ticks`, or ticks that [a recorder](../docs/operating.md#a-recorder-that-is-behind) needs, and a mate may have the only copy. That ends when it has them, or every mate has said that it lacks them too. A mate that is connected and never answers is given a minute |
| `it knows of no seat` | it is a spare, or has lost with its disk the amendment that gave it seats. It cannot tell which, so a spare server is never `ok` |
| `it is retired` | its seats have passed to others |

`/healthz` speaks for one server. `baton status` asks all of them the same, and exits with 0 only if all that hold seats answer, none has such a line for a region, and each has heard from all its mates since the command began.
`baton amend status` demands that of the groups whose seats have changed, and of each server whose address has. A spare that does not answer is listed as unreachable, and changes no exit code, since no group counts on it.

Each reason is one server's word. `baton status` calls a region stalled when more than f of its replicas say that they
are and at most f say that they are not, so f liars can neither hide a stall nor make one up. That needs the honest servers
to answer: if you cannot reach f+1 replicas that are committing, a sound region may be reported as stalled. A replica that has just started
reports no stall for its first 3 s. If one replica is stalled while its group goes on, `baton status` notes that in the region's row.
