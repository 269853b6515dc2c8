# A4. Colluders made sound servers ignore each other

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** An inbox joined two valid slices into one that its mates refused, and they dropped the honest sender's votes in every region.

**Cause.** An inbox took what it could not pass on.

**Fix.** A slice is refused if a batch in it is over 8 MiB, or it has more stream heads than its region has neighbours. An honest batch stays under 5 MiB.
An inbox ignores a slice whose head is further ahead than one slice can name. An honest stream is so only for a replica that is catching up, which asks again.

**Cost.** None.

**Tests.** `slices_that_together_name_too_many_batches_do_not_set_sound_servers_against_each_other`, and the two beside it for length and fields.

**Attacked.** By reading only: what an inbox holds and what proves it stay within one slice. Nothing was found.
