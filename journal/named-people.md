# Named people, and the log of their orders

## The problem

A gateway had three shared tokens. In a trial of a town's evacuation, the command token retired an engine, and neither the log nor the recording said who had used it. To revoke one person took a restart, and a new token for everyone in that role.

## Tokens

`people.json` lists each person's terms and the hash of their token. `baton people` replaces it under a lock, and a gateway looks at it four times a second. These options were reasoned, and not built.

- *A route that adds and revokes people.* It needs a fourth, stronger token, and works only while the gateway runs. A file also serves two gateways with one folder, and a replay.
- *Signed tokens that carry their terms.* Revoking needs a list all the same, and a change of units would need a new link.
- *Closing a revoked person's connections.* A proxy sends several people's calls over one. So each request and each answer's body is ended by itself (`guard/eviction.rs`). A write that is cut short is given up, and is `unknown`.
- *Keeping the last good list when the file is damaged.* The damage may hide a revocation, so after 3 s only the shared tokens are admitted.

A person has no pass, since the gateway would have to keep their token to check one.

**Units** are names or ids, and a name is looked up at each order. Ids alone would be quicker, but crews are listed the week before, when an event list has yet to spawn their engines, and an id means another entity in the next world.
The price is that whoever may rename an entity, a borrower included, may move it from one crew to another. A bare number is refused, since it could be a call sign or an id.
A limited person's order therefore fails while its entity cannot be found, where a shared token's would wait.

## The log

A recording names a command only by its id. So the id must be on the disk before the command can leave, and the client used to choose it only as the command was issued. Only the last of these was built.

- *Write after issuing.* A kill in between leaves an order that applied with no name.
- *Write under the client's lock, and sync later.* That outlasts a kill but not a power cut, and a slow disk stops the client's thread.
- *`writes_ahead`,* as an event list does. Every list of every caller would wait for each sync, and a full disk would stop the feeds.
- *A client id for each person.* An entity remembers only 32 clients, and each needs its own links.
- *The person's number in the low bits of each command's.* The log would need one line for each person, but every agency could follow each person in the recording.
- *Reserve the id first.* Numbers must rise, but may have gaps. So the client hands out a number two million ahead, which no other command will ever get (`commands/numbers.rs`). One task logs all waiting orders with one sync, and issues them in that order. If two million other commands pass during one sync, or 65,535 between two orders, the order is refused as `exhausted`, and its line names no command.

Other agencies can tell from the gaps that some person gave an order, but not who.

**The shared tokens are not logged.** Their lines would name nobody, and a feed of 33,000 commands a second would write about 4 TB in a week. They take the same path as before. Give a feed a name to have it logged.

A line says that an order was given, and only the recording says that it applied. Rows and spawns with keys are logged by their keys, and a change of the clock by its words, since none of them is one command.

## Figures

A release build ran four servers, one gateway and the callers on ten cores of a very busy machine. A feed sent 1,650 steers every 50 ms over HTTP, for 32,000 entities in 16 regions, under a raised `command_bytes_per_s`. The three cases took turns, for 6 s each.
In every run all 198,000 commands were applied within 6.03 s. The code before this change was not run beside it.

| the feed's token | a batch's median, ms | its slowest, ms | the gateway's CPU for each command, µs |
| --- | --- | --- | --- |
| shared | 40; 44; 64 | 101; 94; 119 | 8.5; 9.3; 10.5 |
| shared, beside about 65 orders a second from a person with a named unit | 49; 50; 59 | 220; 107; 73 | 14.6; 15.7; 15.5 |
| a person's, so that each is logged | 55; 76; 61 | 111; 81; 69 | 10.1; 10.6; 11.1 |

The second row's CPU includes a TLS handshake and a find for each of the person's orders, and the copy of their region that the find keeps. Those orders took 51 ms at the median, and 707 ms at worst.
A line takes 184 bytes, and `baton orders` listed 595,000 in 2.1 s. It holds them all in memory. Five revoked people's streams ended 0.01 to 0.21 s after `baton people revoke` was started.

The table of people was tried in 58 ways of saving it, and none was misread. Six spellings of a date were refused, so any day that has only one reading is now taken. Two of those can be read both ways, and stay refused, as do a workbook's date cells and serial numbers.

## Tests that changed

The gateway's own tests pass a `Bearer` where they passed a `Role`, and the guard's pass an empty roster. No check changed. A second reader did not compare them line by line.

## A second reader's trials

Every route that writes was read, and none passes the limit or the log. The trials on real processes found [G1811](bugs/G1811-a-change-renewed-an-expired-token.md) and [G1812](bugs/G1812-orders-went-to-a-deleted-log.md). The rest are among the [runs by hand](outside-runs.md#tried-by-hand-on-real-processes).
