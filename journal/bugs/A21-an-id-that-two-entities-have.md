# A21. Nobody can say which of two live entities an id means

**State:** open

**How it showed.** While fixing [A20](A20-one-command-in-two-regions.md). With a forgery in one region and the real entity in another, a command goes to whichever the client finds. A search, a watch's table and GeoJSON show one of them.
And a client that resends a retirement after it was killed does not know where its earlier run had sent it, so it can retire the second entity too.

**Cause.** A command names an id and nothing else. It takes more than f colluders.

**Fix.** None. No rule can pick the real one, since colluders can copy any entity exactly, and a sound region cannot tell their copy from one that truly came through them. Only the agency can know which it means.
So a command would have to name a region as well, in the protocol, the gateway, Python, the command line and event lists. That would also make the resending safe. It has not been built.
Without it, a client that has forgotten its copies would have to read every region before it sent again, and so stop an honest event list whenever any region is halted.

**Cost.** None.

**Tests.** Expected to fail: `a_retirement_that_an_earlier_run_had_sent_retires_no_second_entity`.
