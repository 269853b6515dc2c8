# G3208. A crowd at a closed border has its refusals copied for each tick

**State:** fixed

**Found by.** A tester of the limits.

**How it showed.** Four crowds of 130,000 waited outside a closed region. A gateway with one watch of it grew by 16 MiB a second, and aborted under a cap of 2 GiB.

**Cause.** Each tick's page has the region's verdicts. Any refusal copied the border's whole list of refused numbers, of up to 1 MiB. By reading, a refusal that had been dropped from that list also read as an acceptance beside a stale source, and hid the entity.

**Fix.** Refusals are runs of numbers, in chunks that pages share. Runs alone would not do for a border that is closed to one kind. The list knows from which number on it is whole, and an earlier release of a stale source has an unknown owner.

**Cost.** At most about 8 KB for each border in a tick that has a refusal.

**Tests.** `copies_of_the_verdicts_on_a_waiting_crowd_share_their_refusals` and `a_refusal_never_reads_as_an_acceptance_and_silence_never_as_a_refusal`.
