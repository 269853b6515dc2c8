# K34. A quorum of retired keys can make an empty disk vote twice

**State:** limit

**Found by.** [The council's model](../clock-model.md).

**How it shows.** Only in the model. A seat loses its disk after a handover. Somebody who holds 2f+1 keys of the old council shows it a forged entry with its nonce, and it votes again at a height of that council.

**Why no fix exists.** A new machine has the world file and its key. Compare a world that was never amended, in which the same keys belong to its honest mates. They send the same messages, and promise 33 says that it rejoins by itself,
without waiting for any other server. So it must vote in both.

**Considered.** Keeping the newest entry beside the counter would cover a lost disk, but not a lost machine. Not built. Amendments beside the world file do not help, since the old council sits until its handover.

**What limits the harm.** It takes 2f+1 keys of one roster, which no single change of a seat retires. Destroy a leaver's key.

**Test.** `retired_keys_cannot_make_an_empty_disk_vote_twice`, in the model, which is expected to fail.

**In format 11.** `baton serve --edition ID` does not start without that edition, and takes its nonce from no earlier council. The id must be from after the handover, or a council that needs this seat would wait for it.
The model finds no second vote with that: `retired_keys_make_an_empty_disk_vote_twice_only_if_it_is_not_held_to_the_new_edition`. On whole servers: `an_empty_disk_that_is_held_to_an_edition_takes_its_nonce_from_no_earlier_council`.
