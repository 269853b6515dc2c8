# W48. The witness waited for a server to be rejoining when it had rejoined

**State:** fixed

**Found by.** A tester of the promises, in a run of the witness of `b7cb232`.

**How it showed.** Seed 14202 reported promise 33 broken, while the server voted and every server said `ok`. [The log of runs](../outside-runs.md#the-report-of-seed-14202) has the story. The present witness had the same wait.

**Cause.** `empty_disk_in_a_pause` took it that nothing commits after a pause is signed. But a group that is behind still plays up to the pause, and lets a new disk rejoin on the way.

**Fix.** The wait also ends once all the server's replicas vote, if each of its regions has committed since the disk was swapped. What is demanded after the step is as it was.

**Cost.** It goes by the subscribers' ticks, so if a fault has left those behind, their catching up passes for a commit.

**Tests.** None of its own, since it is a wait and not a check. The self-test's `stay_out_of_one_group_after_a_step` shows that a server which does not rejoin is still caught.

**Attacked.** By reading. The cause is right, and a server with no replicas does not end the wait. But the wait was also a check: it failed a server that votes at once from an empty disk.
As first changed it lets that pass, even if the group has committed nothing since. To be as strict, it must accept `voting` only where the region has played a tick since the disk was swapped. The condition on its regions was added for that.
Read again with that condition, it fails such a server if the witness's subscribers had reached the pause when the disk was swapped. In a calm world a subscriber had, ten times of ten. If a fault has left them behind, their catching up counts as a commit, so it is a little less strict there. No doctoring covers the condition.
