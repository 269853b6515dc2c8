# R83. Retired keys could fill a client's memory with pieces

**State:** fixed

**Found by.** Not recorded.

**How it showed.** By reading, and then in a test. A liar that holds a quorum of an outlived roster's keys certifies a block of any length, and sends it in pieces to a client that has read the region.

**Cause.** A piece was held if it proved itself against a certified header. Whether that roster is still believed was asked only of the whole block.

**Fix.** No more than 12 MiB of such a block is held, which one frame could bring too, until f+1 present replicas have sent its header (`Doubts::may_hold`).

**Cost.** None: such a block had to come from f+1 replicas already.

**Tests.** `retired_keys_cannot_have_a_client_hold_a_block_of_any_length`.

**Attacked.** A second reader had servers send a true block of 24 MiB from an outlived roster, with f of them silent. The reader finds its f+1 witnesses by itself, for f = 1 and 2 (`a_true_long_block_of_an_outlived_roster_is_read_though_f_replicas_withhold_it`).
By reading: only seated replicas count as witnesses, a roster that has changed once has no dishonest quorum, and a server takes pieces only of the parent of a block that it has.
