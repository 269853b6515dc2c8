# B1020. A simulator on the DIS bridge's own machine was not heard

**State:** fixed

**Found by.** A tester of the bridges' fixes.

**How it showed.** With `--listen 0.0.0.0:3000`, a simulator that sent to its own machine's address got no entity. Its PDUs were counted as `other_sender`. It came with the fix of K23.

**Cause.** "This machine" was loopback and the address in `--listen`, which says nothing if it is `0.0.0.0` or a broadcast address.

**Fix.** It is also every address that the machine's interfaces have when the bridge starts.

**Cost.** None. An address that the machine gets later needs `--from`, or a restart.

**Tests.** `test_on_every_address_it_hears_this_machine_and_its_peer_and_no_other`, which was seen to fail without the fix. Without K23's it fails too, since the third machine is heard.

**A second reader** found the changed unit test a little weaker alone, since its stranger is no longer in the same subnet. With the new test in `test_dis.py` it is as strict. `reckoning.test.ts` (B803) is as strict, and stricter at borders.
