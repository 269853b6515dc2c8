# M717. A later amendment ends the council's wait, and one fault can then halt it

**State:** fixed

**Found by.** Reading, during the fix of [M702](M702-a-slow-newcomer-halts-the-council.md). It is what remains of that bug.

**How it shows.** A newcomer to the council has not started after 30 s, and another amendment is submitted. The council hands over with three seats of four. One of those fails before the newcomer starts, within its five minutes.
The council then has no quorum until that seat returns, or `trust-disk --council` is run on the newcomer.

**Cause.** Only the council of the edition that an amendment amends may enact it, and a newcomer needs an entry before it may vote.

**Fix.** No seat changes until the new server runs and [claims it](../successors.md). A newcomer that dies between its claim and the council's change is a fault like any other, and a second one then halts a council of four.

**Test.** `the_council_enacts_and_bears_a_fault_while_a_successor_has_yet_to_start`.
