# Previews: a block's bytes go ahead of its certificate

## The problem

A tick's lag was two hops: a precommit went to a mate, which committed and then sent the block to its subscribers. With a round trip of 30 ms that is 39 ms at the median.
A heavy block was also packed, sent and unpacked only after the commit.

## The design

- A client that has verified a new block asks each seat of its chain for the next 128 precommits, and asks again after 64. So nothing needs to be cancelled, and a lost request mends itself.
- As a server's prevote leaves, its subscribers that have asked get the block with no seals. It is the ordinary packed frame, one for a client and a chain. The events that are packed for it are the ones that the commit stores.
- As its precommit leaves for its mates, it goes to those clients too. The server watches the effects of its crews for this, so there is no second path on which a precommit could leave early.
- At the commit, one certificate stands in the stream for all the parts that had previews. A part that had none, or whose preview lost, is sent whole.
- The client's `previews.rs` only puts these together. What comes out is booked and verified as a block that the preview's sender has just sent. The feeds, their races and their checks did not change.
- A server whose mates are under 16 ms away sends none of this, since there is no hop to save.

## What could go wrong

| question | answer |
| --- | --- |
| Does a preview disclose anything? | A tick's events, at most the time of a prevote before it is due: 8 ms and one hop. Every agency with a seat had them sooner, and agencies have no secrets from each other. It is sent with the prevote and not on execution, since a lying leader can have a block executed 40 ticks ahead. |
| Does it promise anything? | It has no seal. It may lose, or wait out a pause, and the library never hands it on. |
| Is a certificate durable before any commit? | It rests on a quorum's logged locks, as it did. A lying mate could always have shown it to a client. |
| Can "now" miss an answer? | `Replica::reach` counts a precommit from when it is released, which is before it goes to a client. The simulator's judge already held reads of "now" against all that liars *could* certify. |
| Snapshots and commands? | They wait for blocks, which any replica gives when it has committed. A subscription from beyond a replica's tip was always allowed. |
| Races between replicas? | A racer's copy counts when its own preview is complete, so it must still send the bytes. |
| Retired keys? | A changed roster's block needs f+1 replicas' word that it is committed, and a preview is no such word. So only its sender's certificate completes it. |
| Order? | A preview that is certified before its parent waits. Otherwise the feed would drop it, and the source would later send only the certificate. A certificate does not overtake a heavy preview. |
| Memory? | Two previews for each server and region, 16 MiB for each server, and three precommits for each server and chain. A preview that is never certified comes out of its sender's budget. |
| A source that sends false previews, or none? | It costs the hop, which is less than the feed's margin for lateness. So the client counts blocks that come whole after it had their quorum, and after eight looks for another replica. |

## Options that were not built

- **Send the block with the precommit,** as the first trial did. That leaves a heavy block's bytes on the path.
- **Ask only 2f+1 seats.** It saves a frame in six, but the lag is then that of the slowest of three, and not of the third of four.
- **Send the certificate only on request.** A liar could then add a round trip to every block.
- **Keep previews in each subscription.** Those of a lost race would have been charged to an honest server, since they come after the subscription has ended.

## Figures

Three of `field`'s ten groups with their full load, on twelve servers and twelve cores, for 15 s. Times are p50/p99 in ms. Each run passed its audit.

| | handoff | transfer | tick's lag | command | servers' cores | clients' cores | MB/s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before | 40/97 | 90/147 | 39/55 | 143/186 | 1.66 | 0.50 | 6.6 |
| previews | 21/74 | 71/124 | 20/36 | 123/176 | 1.71 | 0.59 | 7.1 |
| before | 37/89 | 87/139 | 37/47 | 135/164 | 1.35 | 0.43 | 6.6 |
| previews | 20/72 | 70/122 | 19/29 | 119/150 | 1.42 | 0.52 | 7.0 |
| before | 38/90 | 88/140 | 38/48 | 143/186 | 1.32 | 0.41 | 6.6 |
| previews | 19/71 | 69/121 | 19/29 | 120/155 | 1.53 | 0.55 | 7.0 |

Twelve servers with a crowd of 60,000 a second at one border, and honest leaders. The handoffs are of the whole world, and so mostly the crowd's. The machine was shared, and the first run with previews had a worse p99 than the one before it. That was not traced.

| | handoff | transfer | tick's lag | command | servers' cores | clients' cores | MB/s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before | 152/238 | 202/288 | 38/77 | 150/210 | 2.59 | 0.43 | 19.9 |
| previews | 151/283 | 201/333 | 23/100 | 139/220 | 3.08 | 0.58 | 20.5 |
| previews | 121/180 | 171/230 | 19/46 | 130/190 | 2.51 | 0.48 | 20.1 |
| before | 149/246 | 199/296 | 37/66 | 150/215 | 2.56 | 0.40 | 19.7 |
| previews | 121/184 | 171/234 | 19/44 | 130/193 | 2.73 | 0.51 | 20.2 |
| before | 151/234 | 201/284 | 38/74 | 151/219 | 2.57 | 0.42 | 19.8 |

## The clients' CPU

A client gets six frames for each block in place of one, and took a whole step for each. Five of them complete nothing, so it now takes none for those. A turn also no longer visits every server of the world.
These are the clients' cores on the same three groups, for 8 s, with one program whose parts were switched in turn. Handoffs took 20/72 ms and transfers 70/122 in every run with previews, and 39/92 and 89/142 without.

| | three runs | over no previews |
| --- | --- | --- |
| no previews | 0.450, 0.437, 0.466 | |
| previews, a step for each frame | 0.517, 0.539, 0.531 | 17% |
| no step for a frame that completes nothing | 0.480, 0.491, 0.502 | 9% |
| also, siblings' equal seals are checked once | 0.496, 0.485, 0.482 | 8% |

The last gains less than the noise, so it was taken out again. It is the commit "Check the seals of siblings' certificates once". What is left is mostly waking, reading and decrypting each frame.
The largest saving that remains is older than previews. A block's events are hashed and decoded as they are unpacked, again as they are verified, and decoded a third time for the reader. That is about a tenth of a client.

## Under faults

All are on real processes, with a round trip of 30 ms unless it says otherwise, and each passed its audit.

| run | result |
| --- | --- |
| in turn: a misleader; leaders that equivocate, confide and stall; a pause; a split; two power losses of all servers | all 61,500 commands were acknowledged, and none was lost |
| a crowd of 30,000 a second on links of 25 Mbit/s, one run each | p99 handoff 1.9 s and transfer 1.9 s, against 4.9 s for both at the start of this format. Clients were sent 7.8 MB/s against 7.4. Other changes are in that too |
| round trips of 15 and 16 ms, with 3 ms of jitter | tick's lag 11/13 and 11/14 ms. Clients were sent 1.1 MB/s in both, so there was no storm of races |

`tests/test_distance.py` puts a delay before each server, so previews, runs, lanes and tiles all meet kills, freezes, a pause, an outage, new keys and a replacement. It found no wrong answer.
It failed twice as it was written. Once it started a gateway in the moment between a key's submission and its change, which is the stated limit for one that is cut off then.
The other time, on cores that others shared, the gateways heard no quorum for 47 s during the replacement, while no server with a seat logged a stall. That did not come again, and was not traced.

With previews forced on at any distance, two runs of the witness held, and so did 359 of 360 new seeds with amendments, outages and siblings. Seed 20000010000881116 fails with previews off too: an honest server hands a calm region over.
All 28 planted bugs of previews, runs, lanes and tiles were built into one program and switched on in turn. Each test failed with its bug, and passed without.

## Tests that changed

- The session's test bench counts requests for precommits apart, as it does questions about the time. `a_stall_causes_no_storm_and_its_end_is_heard_at_once` keeps its bound, and now also requires that only the first four were sent.
- The fuzzer's round trip expects a block with no seals to come back as a preview.
- Liars that forge, steal or replay whole blocks withhold their previews and precommits, so that they have whole blocks to lie about at any distance. A misleader does so in every other second, and falsifies them in the rest.
- `remote_clients_are_a_hop_further` required two hops of lag. It now requires one, and more than the same world with near clients has: 83 ms against 32.
- The session's bench steps only when the session says that it needs it, as the real loop does.

A second reader found the first three as strict as before.

**Two drills showed a slow network by a tick's lag,** which previews shorten by a hop. A second reader found the first restatement of each too weak, since the client's own hop met the bound.
`remote_clients_are_a_hop_further…` now asks for 65 ms where that hop is 50. `a_slow_network_really_delays_every_tick` asks for a median lag of 75 ms at a round trip of 400, which votes cannot hide, where it asked for 30 at 60. The lag is 151 to 157 there, 18 at 60, and 1.5 with no delay. A first guess of 200 failed. It also asks for two hops in a command. Both follow that reader's advice. The bench's new way of stepping is as strict.
