# C34. Repeated requests filled a slow link with copies

**State:** fixed

**Found by.** A second reader, attacking the fix of [C32](C32-lost-requests-for-blocks.md).

**How it showed.** By attacking the fix of [C32](C32-lost-requests-for-blocks.md), in a model of one slow link. A chunk took three or six timeouts, and the network held a chunk's worth from each mate.
With the repeats a download took nearly twice as long, and with a longer queue five times. Its group was waiting for it, since only then are requests repeated.

**Cause.** A mate ignores a repeat only while its answer has yet to leave. What waits in the network's queues has left, so it was sent again, and the copies made the next answer late too.

**Fix.** Nothing is repeated sooner than twice the time that more than f mates have lately taken to answer (`Requester::slowness`). One of those is honest, so liars cannot put the repeats off.

**Cost.** After a spell of slow answers a lost request is repeated later, or only when it is given up, after 32 timeouts.
Copies can still come until f+1 mates have answered once. In the model that cost under 20% in a group of four, but up to half in a group of seven, and more with a queue of several chunks.

**Tests.** `repeats_do_not_fill_a_slow_link_with_copies`.

**Attacked.** In a model with f = 1 to 3, and liars that are silent, slow or quick to refuse, no wait was endless: a request is still given up and made again, whatever `slowness` says.
But the time for which a request was lost counted as slowness, so one spell of losses turned the repeats off for the next. That was [W43](W43-a-lost-request-counts-as-slow.md).
