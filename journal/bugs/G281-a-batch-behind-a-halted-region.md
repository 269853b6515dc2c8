# G281. A batch for a sound region waited behind those for a halted one

**State:** fixed

**Found by.** A second reader of [G201](G201-a-halted-region-fills-a-gateway.md), on real processes.

**How it showed.** Twelve callers sent batches of 10,000 to a region that had just halted. A batch of one for the other region waited 10.5 s, which is the gateway's `--timeout`, and later ones 1.0 to 1.7 s.

**Cause.** All batches share room for 65,536 commands, in one line. G201's test sent the sound region only single commands, which take no room.

**Fix.** While a region has stalled, a batch with no command for it may use spare room for 10,000 more. The same batches then waited 0.8 s, until the stall was seen, and 0.05 to 0.09 s afterwards.

**Cost.** A batch still waits if it has one command for the stalled region, or once some 70 full batches have taken all the memory for batches.

**Tests.** `a_batch_for_a_sound_region_does_not_wait_behind_those_for_a_halted_one`.
