# R7. An old request to rejoin costs its seat every round of a height

**State:** fixed

**Found by.** The review of `b7cb232`.

## How it showed

In seed 2000000106586 the only proposer that could have ended a height was refused at once, in every lap.

## Cause

A replica asks to rejoin until it has itself seen its nonce committed, so a mate can be left with a request that is over. Only a commit cleared it, and until then the mate gave up that seat's rounds without waiting.

## Fix

A request counts for the first lap of the seats only (`Consensus::is_hopeless`), as a proof of a lie does. After that every seat that can be reached is waited for.

## Cost

From the second lap, a seat that really is rejoining costs a timeout.

## Tests

`a_request_to_rejoin_that_may_be_over_does_not_lose_its_seat_every_round`

**Attacked.** Only read. A false request can cost only its own seat's round, and only in the first lap.
