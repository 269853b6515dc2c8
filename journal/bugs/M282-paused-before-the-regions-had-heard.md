# M282. A client said `paused` before any honest server had heard of the pause

**State:** fixed

**Found by.** The simulator, in seed 10503116601.

**How it showed.** A client refused a command as `paused` while the regions played on. The judge allows that for 3 s, and it lasted longer. Nothing was sent or lost.

**Cause.** The council had carried a pause, but only a liar had put its certificate together. It showed that to the client, and power cuts kept the honest seats from it.
The client believes any entry that proves itself. Servers that held an older one then counted as knowing no later schedule.

**Fix.** A server stands only if it would play no tick by the entry that it holds either. Otherwise the client says that its regions may be running.

**Cost.** None.

**Tests.** `a_pause_is_believed_of_any_server_that_proves_it_and_refuses_commands_once_a_quorum_holds_it`, and the seed. That test used to expect `paused` on one server's word, which was this fault.

**Attacked.** A second reader found the new test as strict as the old one. The old expectation broke promise 15, since three of the four servers were playing on. All else that it asserted is still asserted:
one server's proof gives the phase, no command is sent, `paused` comes within 5 ms once it is true, and the phase never goes back. But the test went from one holder straight to three, and so did not show that f+1 are too few.
It now asks with two as well. One thing is slower than before: while only some servers hold the pause, a command waits two seconds for its refusal.
