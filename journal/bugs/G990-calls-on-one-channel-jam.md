# G990. Large tables on one gRPC channel jam each other

**State:** open

**Found by.** A tester of the gateway's fixes.

**How it showed.** Of 30 calls of `Report` at once, each of 7.6 MB and all on one channel, 5 to 9 were refused as slow, with no effect. Format 9 answered all, and so does a channel for each.
It probably came with the bound on memory of G740.

**Cause.** Inferred from the code and those controls. Calls that wait for the intake stop reading, and their bytes fill the connection's window. The calls that hold memory then get none, and are blamed.

**To try.** A connection's window that its waiting streams cannot fill. That window is memory too, so it must be bounded over all connections.

**Test.** `test_large_tables_on_one_channel_wait_their_turn` is expected to fail.
