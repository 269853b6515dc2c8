# M25. While seats changed hands, a resume could still go behind an acknowledged write

**State:** fixed

**Found by.** A second reader, attacking the fix of [O3](O3-resume-behind-writes.md).

**How it showed.** On real processes, a newcomer, a server with an empty disk and a laggard came back first from an outage. `baton clock resume` went on from tick 146, and a spawn had been acknowledged at tick 210.

**Cause.** The signer counted a quorum of the newest roster (see O3). The old one had made the block, and the newcomer had locked nothing.
The signer also read the clock twice, so a liar could pass the count with a late tick and lower it before the draft was checked. That was found by reading.

**Fix.** The signer also asks how far each region has got, as a read of "now" does, which knows when a newcomer counts. A region whose seats have ever changed must answer, and none may be beyond the stop.
The draft is checked against the same clock that was counted. The case above is now refused, and goes on from the write's tick once the leaver is back.

**Cost.** One more round trip for each signer after an outage, or two seconds if a group cannot vote. A changed group that has lost its quorum's disks must be trusted before a resume, which is the order that the guide gives.

**Tests.** `a_newcomer_a_liar_and_a_laggard_cannot_have_acknowledged_writes_given_up`.

**Attacked.** By reading only: no way was found to put the stop behind a write. The count behind a refusal as `interrupted` had the same cause: [M50](M50-learner-confirms-a-standstill.md).
