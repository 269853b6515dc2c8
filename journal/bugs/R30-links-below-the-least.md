# R30. An agency and its server can fill a link that is smaller than a world needs

**State:** open

**How it showed.** It is what is left of the 25 seeds of [R9](R9-replica-stays-behind.md) and L9, and [`bugs.md`](../bugs.md#seeds-that-still-fail) lists them. The full link carries 2 to 2.7 MB/s in each that still fails,
where `docs/sizing.md` demands 6.25 for each of the f faults. In the test a server on 20 Mbit/s falls 10 s behind, and on 50 it keeps up.

**Cause.** The bytes to each server were counted by kind. In all but one seed a liar hoards. Its own junk takes up to half of the link, and honest mates forward what the leader leaves out, 0.4 to 1 MB a second.
Once the replica is behind it fetches blocks and asks for no list, so no leader's limit applies, and the blocks hold up to 1.5 MB a second. In 40021530 two servers share 16 Mbit/s, and one that leads is deposed. So is one in 7007673, on 17 Mbit/s, whose last steps were not traced.

**Fix.** None that costs honest agencies little. Cutting the rate of forwarding to two fifths left six seeds failing and not eight, and would let a censoring leader slow an honest agency by as much.
A leader could slow an agency whenever a mate is behind, but any liar can say that it is. An honest agency within its default quotas can itself put 2.7 MB a second in blocks, which such a link cannot carry.

**Cost.** While a replica is behind, its groups bear one fault less.

**Tests.** `an_agency_and_its_server_cannot_fill_a_sound_link` is expected to fail. `a_full_link_is_not_widened_if_it_is_as_large_as_its_world_must_have` tests the simulator.

**Attacked.** Seed 1000076000003 looks like another of these: a liar hoards, two honest servers have 2.2 and 2.9 MB/s, and one is deposed as a censor. Its last steps were not traced.
