# A11. Colluders made a sound leader fill its link with outlines

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** They sent 8,000 empty batches a tick. The leader named each in its outline, which is not paced, and sent 131 Mbit of votes in a second.

**Cause.** A border's share of a block was counted by size alone.

**Fix.** Each batch counts for at least 1 KiB, so a block takes at most 1,536 from a border. An honest stream has one a tick, and a longer backlog drains over several blocks.

**Cost.** None.

**Tests.** `a_stream_of_empty_batches_does_not_fill_a_sound_leaders_link_with_outlines`.

**Attacked.** By reading only. Nothing was found.
