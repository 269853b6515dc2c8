# G3006. One liar made a gateway say for good that it was behind

**State:** fixed

**Found by.** A tester of lying servers, with a program that held one server's key.

**How it showed.** It answered no request, but sent a short frame ten times a second. An idle gateway said that it was behind. When another server died, it called the halted regions `unknown`, and its health check passed.

**Cause.** Any recent frame from one silent server counted as proof that the client was behind.

**Fix.** The client is behind only if its own loop has been held up for a second, or if more than f silent servers of one group are still sending, of which one is honest. Otherwise it excuses only a server whose frames it holds unread at that moment.

**Cost.** If a full link delays the answers of at most f servers in each group, they are called unreachable. Nothing tells them from this liar.

**Tests.** `a_liar_that_sends_frames_and_no_answer_excuses_neither_itself_nor_a_dead_mate`. The older test of a slow server demanded the excuse for a single one, which is this lie. It now has two, as `servers_whose_frames_are_still_coming_are_not_silent_and_their_late_answers_are_no_news`.
