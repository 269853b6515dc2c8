# G3762. One liar's timed frames made a gateway hide a halt

**State:** fixed

**Found by.** A tester of the fixes, with a program that held one server's key.

**How it showed.** The liar sent about 1 MB of petitions just as each survey ended. With another server dead, two answers in three called the halted regions `unknown`, and the gateway behind.

**Cause.** The fix of [G3006](G3006-a-liar-made-a-gateway-blame-itself.md) still excused a single server whose frames were unread when a survey ended. A server knows that moment, and chooses what it sends.

**Fix.** That excuse is gone. A server is excused only while the client is behind, which f servers cannot show.

**Cost.** If at most f servers of a group have answers that wait behind their other frames, they are called unreachable.

**Tests.** `unread_frames_excuse_their_senders_only_if_they_are_more_than_f`.
