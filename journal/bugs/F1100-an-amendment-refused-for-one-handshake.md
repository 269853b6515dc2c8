# F1100. An amendment was refused because one handshake had failed

**State:** fixed

**Found by.** A search for tests that pass or fail by luck, in which `baton` processes were paused at random for up to 1.3 s.

**How it showed.** The test of [C621](C621-no-expulsion-while-a-newcomer-is-awaited.md) failed in 2 runs of 20, before it reached its bug. All servers were sound, and the timeout was 60 s.
Once `baton amend draft` said "no server answers". Once `baton amend submit` said that only one of the servers that stay has the region's history. Nothing was enacted. Any test that amends could fail so.

**Cause.** A survey does not wait for a server whose link is down, and a first handshake gets only 1.25 s. The submission's further surveys, each with more patience, all ended at once for the same reason.

**Fix.** If no server has answered, or a submission needs one that has not, the command asks again for 5 s, or for its timeout if that is shorter. The link is dialled again meanwhile. What it demands of the reports is the same.

**Rejected.** Asking again for the whole timeout. A dead server looks the same, and each right refusal would take that long.

**Cost.** While a server is dead or has yet to be started, a refusal that rests on the reports comes 5 s later. So does a submission that goes ahead though more than f of a group are silent.

**Test.** `an_amendment_is_not_refused_because_the_first_handshakes_fail`. Its draft and its submission were each seen to fail without the fix, with those two messages. With the same pauses, the test of C621 then failed for its own reason in 42 runs of 42.
