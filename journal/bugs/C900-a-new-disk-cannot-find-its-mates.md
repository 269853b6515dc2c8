# C900. A new disk did not rejoin once all its mates had been replaced or moved

**State:** fixed

**Found by.** A tester of the operator's tools, on real processes.

**How it showed.** A server with a world file of its own, as the service has, ran while its three mates were replaced. On an empty disk it then stayed `catching_up`, until some client told it of the amendments. After a change of the agencies' keys, none could.

**Cause.** A server kept the amendments only in its data folder, and so lost every key and address that it could accept or dial.

**Fix.** `baton serve` keeps a copy in its `--counter` folder, and reads it at a start. Each amendment has its own proof. The copy is named by world and server, since branches share a folder of keys.

**Cost.** One more synced file for each amendment. A server that cannot write there warns, and runs as before.

**Left.** A machine that has lost both folders is like one that was away all the while. It needs the `amendments` folder beside its world file.

**Test.** `an_empty_disk_rejoins_mates_that_have_all_been_replaced` was seen to fail without the fix.
