# Quiet links, and the waits around a sync

**The problem.** At full size a server sent and got 84 packets in a tick, where [the least](packets.md) is 45, and woke ten times. Its machine was two thirds busy, so it waited for a core twice as long as it ran.
The aim of 45 packets is **missed**. What is left is mostly votes, notices and seals, and removing those changes the protocol.

## The count

A patch that was not kept logged each write with the messages in it, and TCP's own counts gave the segments. The world had 24 servers, each with its load at full size, at a round trip of 30 ms.
It ran in three ways: *prompt* on four cores, *full* on three, and *uneven* on six, of which two lose 40% in bursts, with up to 25 ms added to a hop.
Each figure is data + bare acknowledgements, sent and got by one server in a tick, in one audited run. Packets held up to 60,000 bytes, as between the rented machines, except in the first column.

| | uneven, 1,500 bytes: before | uneven: before | full: after | prompt: after |
| --- | --- | --- | --- | --- |
| mates' votes | 18.6 + 5.5 | 13.7 + 4.2 | 13.0 + 3.9 | 15.1 + 3.3 |
| mates' probes and echoes | 1.0 + 0.8 | 1.4 + 1.0 | 2.1 + 1.6 | 0.4 + 0.3 |
| neighbours' bulk | 14.6 + 6.0 | 10.2 + 3.7 | 10.6 + 4.3 | 50.3 + 10.7 |
| neighbours' keepalives and stamps, and the control plane's heartbeats | 4.1 + 3.5 | 4.0 + 3.4 | 3.1 + 2.5 | 3.2 + 2.6 |
| clients that write or read | 18.4 + 6.5 | 6.3 + 4.2 | 9.8 + 5.2 | 9.1 + 4.4 |
| idle clients | 1.7 + 1.4 | 1.7 + 1.3 | 0.7 + 0.5 | 0.6 + 0.5 |
| **all** | **82** | **55** | **58** | **100** |

The columns do not compare old and new. The last two also have previews for late chains and the head start, and in the last every group is punctual, so it sends notices and seals. That one is from before the third change below.
So a third of the 84 was long writes, cut at 1,500 bytes. Half of the fourth row is the control plane's, which only its few servers pay in a large world. Idle links weigh more there, with about 35 neighbours and 26 clients.

## What was built

**A quiet direction rests** (`transport/src/liveness.rs`). After a frame, more follows within 500 ms, if only a keepalive. After a keepalive the next may take 2 s, and is allowed as much longer.
Packets on idle clients' links fell from 3.3 to 1.2 in a tick, and neighbours' keepalives and stamps from 0.8 to 1.0 writes to 0.4 to 0.6. Wakes for clients fell from 1.5 to 0.9. That is about five packets here, and by arithmetic ten at full size.

It costs time on links that carried nothing toward us: their partition or frozen peer is noticed after up to 3.75 s, and not 2.25. Links on which frames flow, which include all mates', are noticed as before. No document gave a figure.
We first meant to have a frame in either direction hasten both. But then one end's patience depends on when the other has read that frame, and a full link would be closed for silence.

**Refused dials take turns** (`retries.rs`). Every dead server was dialled every 75 ms. An endpoint now makes 40 such dials a second, or one a second for each if that is more. With 800 dead, that is 800 and not 10,700.
Mates never wait, nor do dials that timed out, as in most splits. Each link that comes up lets 16 go at once, so in made-up time all 800 are up 325 ms after they return. One that returns alone among many may wait for a second.

**A spare certificate shares the next seal's packet.** It could wait 20 ms for the next notice, but in half of the blocks that had already left. On prompt cores those that left alone fell from 2.5 in a tick to 1.6, and all packets from 100 to 97, in one run each. None waits for longer than 20 ms, as before.

**A step's frames leave before its sync is handed over.** The sync went first, so that it ran while they were written. But the thread that is woken takes the core, and the voting thread then waits for another. These are means in ms.

| | prompt | full | full, frames first |
| --- | --- | --- | --- |
| the call that hands the sync over | 0.9 | 4.7 | 4.1 |
| a proposal, from made to written | 0.3 | 2.3 | 1.4 |
| a certificate for a neighbour | 0.9 | 2.4 | 1.5 |
| from the end of a step until its sync is handed over | 1.1 | 1.5 | 0.2 |
| from the end of the sync to the next step | 1.6 | 6.2 | 4.9 |

On full cores the handoff's p50 and p99 fell from 176; 477 and 198; 622 to 142; 372 and 134; 334. On prompt ones they were 39; 176 and 38; 110 before, and 41; 216 and 39; 156 after, which is no gain and may be a loss.
The first run of each also had the kernel's acknowledgements delayed, as below. The machine was shared.

## Healing

The same servers, with less load, were split twice and then all killed for 3 s. Each cell is the ms until the world had healed. The runs were in turn, and all passed their audits.

| | split of 2.5 s | split of 4 s | all killed |
| --- | --- | --- | --- |
| before | 403, 450 | 456, 563 | 5,545, 5,309 |
| with the first two changes alone | 516 | 517 | 4,786 |
| with all, and the day's other changes | 455, 435 | 480, 484 | 5,375, 5,389 |

Four earlier runs shared their cores with builds. There the splits healed in 1.6 to 4.3 s with the changes and 0.6 to 0.9 without. But bystanders' lag was also five times as long in the former, and we take it that the builds were to blame. That was not traced.

## What lost

| trial | result |
| --- | --- |
| **The sync's thread takes the step that sends the votes** (`ff026679`). The voting thread has just used its share of a core, and the other has not | Full: 96; 311 and 69; 261, against 108; 329 and 74; 255. Prompt: 34; 141 and 32; 89, against 35; 132 and 32; 90. So a tenth of the median at best, and none of the p99, for 3 to 5% more CPU when prompt. A crowd's priority would need care too |
| Syncing on the voting thread, as on a quick disk | Full: 190; 492 against 176; 477, with more changes of leader. Prompt: 38; 148 against 39; 176. We guessed that two wakes fewer would show, but the thread waits off its debt either way |
| Turning `TCP_QUICKACK` off before each read | 1.2 to 1.7 packets fewer when full, and none when prompt, for a call at each read. Linux acknowledges every second short packet as it is read, and any after 40 ms |

## What stands in the way

- Notices and seals are 40 of a punctual server's 100 packets, and each leaves at its own moment of the tick.
- Heartbeats take 0.6 writes by themselves. They could ride on votes, but are meant to sample other moments than those.
- A late group's probes and echoes are four packets. They excuse its leader.
- Each slice comes twice, so that one slow or lying partner costs nothing.
- A reader's block draws an acknowledgement, since ticks are over 40 ms apart. Sending two ticks at once would delay it by one.
- In a profile, no function of the transport or the shell took over 0.4% of a server. Reads that found nothing were under 0.02 in a tick.

## Tests that changed

Four tests in `transport/tests/sockets.rs` wait 1.5 s longer, so that each still outlasts the silence that a link at rest is allowed:
`keepalives_keep_an_idle_link_and_silence_ends_it`, `a_busy_server_keeps_its_links_and_what_was_queued_on_them`, `a_client_does_not_keep_hanging_up_on_a_server_that_seldom_gets_the_processor` and `a_pause_of_our_own_is_not_blamed_on_the_peer`.
The simulator's network still closes every link after 2.25 s, and dials every 75 ms.

## The second reading

The four are as strict. Each wait still ends 750 ms or more after a silent link would be closed, and no assertion has changed. With the old waits they would have tested nothing.
The simulator's faster closing of links means that no seed plays the longer silence.
