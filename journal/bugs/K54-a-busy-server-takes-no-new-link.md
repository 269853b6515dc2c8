# K54. A busy server takes no new link, and a hung one keeps its old ones for a minute

**State:** open

**Found by.** The author of [R400](R400-busy-servers-lose-their-links.md)'s fix.

**How it shows.** While a server's main thread is in one long step, a handshake with it gets no answer, and may time out. The peer dials again. If the thread hangs, its peers see their links go down only after a minute.

**Cause.** The second thread only sends keepalives.

**Fix.** None was built. That thread could make handshakes, but a stranger's flood would then take the processor from a server that is already short of it. The minute is R400's choice: a hung thread looks like a slow one.

**Test.** `a_busy_server_takes_a_new_link` is expected to fail. No test waits out the minute.
