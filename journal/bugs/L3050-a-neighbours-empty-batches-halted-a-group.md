# L3050. One liar next door could halt a sound group, or have an honest server retired

**State:** fixed

**Found by.** A tester of the control plane, with a liar that held one server's key.

**How it showed.** The liar sent each server of the next shard a million empty batches of a made-up block, and then ten notices a second. The group played 12 to 28 of 600 ticks. Aimed at one server, the same traffic had its standby take its place.

**Cause.** For each stretch that arrived, `Collector::add_stretch` measured all that the sender's room held, batch by batch. The sender paid only for decoding its notice. Hashing was free too, and so was a frame that was dropped unread.

**Fix.** A stretch is refused unless a block could have it (`Stretch::is_possible`), before anything walks it. A room keeps its total, and one stretch for each border of a block.
Each hash is counted where it is made, and charged to the sender of the message. A frame costs at least its receiving. [The journal](../what-a-message-costs.md) has every other message.

**Cost.** Honest servers pay for their hashes too, which is a few microseconds for a certificate.

**Tests.** `a_stretch_that_no_block_could_have_is_refused_alone_and_in_a_notice`, `a_sender_pays_for_the_hashing_of_its_bytes`, `a_sender_pays_for_the_frames_that_are_dropped_unread`.
