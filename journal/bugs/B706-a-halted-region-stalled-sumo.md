# B706. One halted group stalled SUMO's reports in the sound regions

**State:** fixed

**Found by.** A tester of the bridges.

**How it showed.** Reports in a sound region were up to 8.3 s old, and cars up to 103 m off. Sweeps stopped too.

**Cause.** A call ends only when all its rows have, and the bridge waited once six were open. A sweep read every region.

**Fix.** With twelve open, it cancels the oldest but one. The oldest stays, since its answer is what warns the operator. A removal goes with every step until it is confirmed, so cancelling loses none. A sweep reads the sound regions, and one that comes back at once.

**Cost.** A removal may be sent a few times.

**Tests.** `test_a_halted_group_holds_up_no_report_or_sweep_in_a_sound_one`.
