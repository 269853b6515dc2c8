# M282. A client said `paused` before any honest server had heard of the pause

**State:** fixed

**Found by.** The simulator, in seed 10503116601.

**How it showed.** A client refused a command as `paused` while the regions played on. The judge allows that for 3 s, and it lasted longer. Nothing was sent or lost.

**Cause.** The council had carried a pause, but only a liar had put its certificate together. It showed that to the client, and power cuts kept the honest seats from it.
The client believes any entry that proves itself. Servers that held an older one then counted as knowing no later schedule.

**Fix.** A server stands only if it would play no tick by the entry that it holds either. Otherwise the client says that its regions may be running.

**Cost.** None.

**Tests.** `a_pause_is_believed_of_any_server_that_proves_it_and_refuses_commands_once_a_quorum_holds_it`, and the seed. That test used to expect `paused` on one server's word, which was this fault. No second reader has checked the change.
