# T1. The map names an innocent agency as the liar

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** Once server 0 had been replaced, a proof against server 1 was shown as against server 2 and its agency. A proof against the newcomer broke the panel.

**Cause.** The panel took a server's number as a place in the world's list of servers, which has only the active ones.

**Fix.** It takes the server and its agency from the proof itself. Nothing else in the map looks a server up by its place.

**Cost.** None.

**Tests.** `test_the_right_liar_is_named_after_a_server_has_been_replaced`.

**Attacked.** Both cases of the test fail with the old look-up. The gateway takes a culprit's agency from the list of all servers that there have ever been, so that side is right too.
