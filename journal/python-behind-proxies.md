# Python and gRPC behind a proxy

Faults that other gRPC services have had were tried on Baton, with nginx's defaults. Seven showed. `tests/test_proxies.py` has a test for each but the last, which needs a name server.

| fault | fix | not chosen |
| --- | --- | --- |
| nginx reset a watch after 60 s of a pause, and Python raised | `INTERNAL`, `UNKNOWN` and `CANCELLED` without the gateway's own code count as a broken line, for every call | A heartbeat. It would be a new kind of `Update` for every program that exists |
| nginx cut a load off at 1 MiB | Each call sends under 1 MB, and the next begins when it has been answered. An upload of shapes cannot be split, so its error names the limit | Splitting only behind a proxy, which Python could only guess at |
| With 200 watches open, other calls hung | gRPC's own connection scaling opens up to 40 connections | A channel for each watch. Each would take one of the gateway's few large windows, and 200 writes would still shut out their own prolongations |
| Cancelling 50 calls in a stall ended the connection | The gateway takes as many such resets as calls | |
| A fork hung on its parent's connection | Each process dials its own channel and reopens its own watches, and leaves its parent's alone | Raising an error |
| A long error became another error | A status keeps the first and last 500 bytes of its message. Lists of regions had been shortened already, but a caller's own text was echoed whole | |
| A gateway's new address took 30 s | Its name is looked up again after 1 s | |

**What the split costs.** A load no longer has commands in flight across the end of a call. On four busy cores, 150,000 spawns took 32.8, 15.3 and 8.1 s before, and 23.8, 10.9 and 16.2 after, in turn. That noise hides any cost, which by arithmetic is a round trip for each 20,000.
A halted region holds up each call for a timeout, and a call has fewer commands than the gateway's window of 32,000 if they are over 30 bytes long.
In return, a broken line leaves only one call's commands `unknown`. The rest are known not to have been sent.

**Tests that changed.** Two mocks follow `Line`: `test_sumo.py` gives it a function that dials, and `test_python_watch.py` says that it is not closed. Neither checks less.
