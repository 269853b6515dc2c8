# Strangers at a server's port, and liars at a client's

## A lying server and a client's core

Frames of 60 MiB took a whole core of a client ([K25](bugs/K25-a-liar-takes-a-clients-core.md)). The hard part is that no honest server may be taken for that liar.
The options were reasoned from the code. Only the last was built, and its cost in CPU has not been measured.

| option | why not |
| --- | --- |
| Charge what brings nothing new. | The losers of a hedge bring nothing new, at the full rate of their regions. |
| Charge what comes some time after an unsubscribe. | A server reads requests at its agency's share, and a gateway that is behind reads a minute's frames at once. No time is long enough. |
| End a stream at the answer to a later question. | Short answers overtake heavy frames, and a liar need not answer. |
| Begin a new account on each connection. | A request can leave on a connection of which the session has yet to hear, and a liar would just reconnect. |
| **Never call a request back.** | Chosen. |

A question pays for one answer, up to a size for its kind. A subscription pays for true messages in rising order, for ever. So lateness costs nothing, and no clock is involved.
Each request leaves a cursor, and a block moves the highest that is not beyond it, which is the greedy way to cut a sequence into rising ones. Blocks that no reader needs were dropped unchecked, so one is now checked
whenever 64 KiB of a stream have come without a proof. All else comes out of 64 MiB, which refill at 1 MiB a second. `client/src/servers/terms.rs` says which message is which, in matches that a new message must extend.

A first draft forgot that keepalives, one-byte TLS records and frames that never end do not reach the session at all. `transport/src/overhead.rs` bounds those.
It also threw away answers about the time that were not asked for, which an old test of the clock refuted. A time now makes the client ask for the clock only if it is taken.

**What an honest server is still charged.** Notices of editions, and a clock that it repeats: 2 KiB each, or their length. Blocks of an edition that the client has yet to fetch, until it has. And a stream that is still on its way after 32 later requests
for the same region, which is at most what was queued. To be dropped it would need 64 MiB of those, and it would lose 20 s.

**What a liar still gets.** The size allowed for each answer, such as 4 MiB and more for a status, and 32 copies of true blocks if it has had 32 requests for their region.

## Strangers

A flood from many addresses filled a server's queue ([A23](bugs/A23-a-flood-that-cannot-be-filtered.md), [K26](bugs/K26-a-copied-knock.md)). A list of addresses ends that, and its danger is a member that is locked out.

| option | verdict |
| --- | --- |
| Addresses in the world, changed by amendment. | A laptop's new address would need signatures, and world files a new format. |
| A command that operators run after each change. | A forgotten run locks a new server out of its group. |
| The server changes the firewall. | A server that is broken into must not be able to. |
| A path unit that watches the amendments. | Drafted. It can miss a change while its service runs, and knows nothing of DNS. |
| **Addresses on cards, and a timer.** | Chosen. |

The rules are open to all while any member's card is missing, old or unreadable. Servers' own addresses come from the amendments that the server keeps beside its counter. A connection that is up is never cut.
So the only lockout is of a client at an address that its own agency has not listed, and of a new server for half a minute. The service's commands are tested in network namespaces, but it has not run under systemd.

## Tests that changed

- `a_client_stops_listening_to_a_replica_that_floods_it_with_what_it_never_asked_for` moved to `floods.rs`, and is no longer expected to fail.
- The two expected failures in `knock_filter/tests.rs` say `limit` in place of `known issue`. They run no firewall, and `tests/test_firewall.py` has the flood with one.
- `tests/test_package.py` expects the new service and timer.

A second reader compared these with format 10's. The flood's test and the two limits have the same faults and assertions, and the package's test demands more.

## Trial runs

A gateway and a recorder were frozen across two reconfigurations, for 2 to 25 s, and two servers in turn for 4 s. Meanwhile watches were opened and closed, commands sent, and up to 32 MB of shapes drawn and read.
With 150,000 entities and with a million, on four servers, no client dropped or shunned a server. Nor did one when each reconfiguration replaced a server. Those runs had no liar as a control.
In one earlier run the gateway and the recorder both ended without a word while they were frozen, as the shell that had started them exited. A frozen `sleep` that was started the same way died of SIGHUP.

Ten spellings on a card and four changes of a server's address were tried on the firewall, which found [F1381](bugs/F1381-the-firewall-locked-out-a-member.md).
Names are looked up one after another, so a resolver that hangs can outlast the service's 300 s in a large world. The old rules then stay, and lack any newcomer. That was read, and not run.
