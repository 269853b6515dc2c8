# B710. A simulator that came up after the DIS bridge got no Start/Resume

**State:** fixed

**Found by.** A tester of the bridges.

**How it showed.** None came at `baton clock start`, though the simulator had listened for 10 s.

**Cause.** A connected socket reports the refusal of one datagram at the next `send`, which then sends nothing.

**Fix.** That PDU is sent again.

**Cost.** None.

**Tests.** `test_a_simulator_that_comes_up_after_the_bridge_is_told_of_the_start`.
