# B700. `baton-sumo` said that it had stopped, and did not exit

**State:** fixed

**Found by.** A tester of the bridges, after CI had once hung for good in `test-bridges`.

**How it showed.** 12 of 263 stops by SIGTERM or Ctrl-C hung. The test of the manual's five commands stops it so, and waited with no deadline. That fits CI's hang, which left no trace to prove it by.

**Cause.** The signal raised `KeyboardInterrupt` wherever the main thread was. In `Condition.__exit__`, inside gRPC, that left the channel's lock held. A sender's thread waited for the lock, and Python's exit for that thread.

**Fix.** The handler raises nothing. It has SUMO finish its files, and leaves by `os._exit`: the bridge keeps nothing else. The tests' own waits have deadlines. One of them could also hang: the bridge says that the world is paused only if its gateway knows that when it starts, so the test now waits until the gateway does.

**Not chosen.** A flag for the loops to check. A call to a gateway that has fallen silent would hold the stop up for 20 s.

**Cost.** None.

**Tests.** `test_a_signal_inside_grpc_ends_the_bridge_and_its_files` raises the signal at that very place.

**Rerun.** With the fix, the tester's script saw 606 exits in 606 stops, over ten shortened runs. `test-bridges` passed twenty times in a row.
