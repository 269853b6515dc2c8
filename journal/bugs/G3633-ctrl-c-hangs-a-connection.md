# G3633. A Ctrl-C in `send` can hang a Python connection for good

**State:** open

**Found by.** A tester of writes that are given up, on real processes.

**How it showed.** Programs sent commands in a loop, and got Ctrl-C at random moments. All 12 hung, in 490 interruptions: their next `send` had no answer in 30 s. With no Ctrl-C, none hung in 1,120 rounds.

**Cause.** Not fully traced. The stacks show gRPC's event thread (1.86.1) waiting for a call's lock, which the interruption presumably left held.

**Proposed fix.** Make gRPC's calls on a thread of their own, and let the caller only wait for that.

**Tests.** None. It is a race inside gRPC, which about one Ctrl-C in forty hits.
