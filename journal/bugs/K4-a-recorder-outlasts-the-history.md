# K4. A recorder that is down for longer than the servers' history loses ticks

**State:** fixed

**Found by.** It is what [M160](M160-a-recorder-that-was-down.md) left.

**How it shows.** `baton status` warns for half of that time, and then says `RECORDING LOST`. The recorder marks a gap.

**Cause.** Servers keep 1 GiB of history by default.

**Fix.** None can be whole. The world goes on, a disk is finite and an absence is not. To stop the world instead would let any agency stop it, by claiming a recorder.
A larger default would narrow it, and waits for [R725](R725-full-history-slows-restart.md), since a start reads it all.

**Test.** `a_recorder_can_go_on_however_long_it_was_down` is expected to fail.

**Attacked.** The argument holds for ticks that no server has. It missed those that one server has. An agency that gave its own server a large `--history-mib` still lost them, since a stream ended once 2f+1 servers had refused it, and blocks prove themselves.

**Fixed part.** A recorder goes on asking the others until all have refused, or it has not gained a second on the clock in 5 s. Without that rule a liar could keep it behind while later ticks were dropped too.
With a silent server, a gap is now marked about 5 s later. Checkpoints that only one server has are left out.
The tests are `a_recorder_gets_the_ticks_that_only_one_server_keeps` and `a_server_that_keeps_a_recorder_behind_delays_the_word_that_its_ticks_are_gone_by_seconds`.
The first was seen to fail without the fix. On real processes, with one server that kept its history, three of four recorders had left a gap, and none of four does now.

**Weighed.** Keeping a stopped recorder's ticks beyond the budget, while the disk has room, would let any agency fill the others' disks and slow their starts.

**Fixed in format 11.** [Recorders have names](../named-recorders.md), to which the agencies consent, so the objection above has fallen. Servers keep what a named one lacks, and the lease ends an hour beyond it.
`a_recorder_can_go_on_however_long_it_was_down` is now a plain test, beside `a_recorder_that_is_stopped_until_the_world_is_held_leaves_no_gap`.
