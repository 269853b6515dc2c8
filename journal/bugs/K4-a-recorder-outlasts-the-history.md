# K4. A recorder that is down for longer than the servers' history loses ticks

**State:** open

**Found by.** It is what [M160](M160-a-recorder-that-was-down.md) left.

**How it shows.** `baton status` warns for half of that time, and then says `RECORDING LOST`. The recorder marks a gap.

**Cause.** Servers keep 1 GiB of history by default.

**Fix.** None can be whole. The world goes on, a disk is finite and an absence is not. To stop the world instead would let any agency stop it, by claiming a recorder.
A larger default would narrow it, and waits for [R725](R725-full-history-slows-restart.md), since a start reads it all.

**Test.** `a_recorder_can_go_on_however_long_it_was_down` is expected to fail.
