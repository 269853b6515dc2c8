# G3317. A server whose answer waits behind a full link is called unreachable

**State:** open

**Found by.** The author of G3006's fix, as its cost. A second reader refuted, by reading, that it is a limit.

**Cause.** At most f such servers cannot be told from liars that send only other frames, so they excuse no region. But frames are arriving in both cases, so "unreachable" is false in both. That breaks promise 658.

**Proposed fix.** Give such a server's own health as `unknown`, and go on counting it against its regions.

**Tests.** None yet.
