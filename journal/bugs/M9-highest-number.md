# M9. An agency without seats could help one other to freeze the clock for good

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** The two signed a pause with the highest number. Every server took it, and nothing could outrank it.

**Cause.** A new schedule from a contact was checked as an old one is, against any edition, and only signers checked its number.

**Fix.** A server signs a receipt only for the next number, and only if every signer holds a seat now.

**Cost.** That of M4.

**Tests.** `an_agency_that_has_lost_its_seats_cannot_help_one_other_to_freeze_the_clock`.

**Attacked.** By reading: a client's schedule and a contact's both need seated signers and the next number for a receipt. Nothing was found.
