# C8. Three liars of ten hand the lead round among themselves

**State:** fixed

**Found by.** A search of every set of f liars, against the first fix of [L1](L1-two-liars-of-ten.md).

## How it showed

By a search of every set of f liars, against the order of proposers that first mended [L1](L1-two-liars-of-ten.md). In a region whose number is 8 mod 9, round 1 went to the seat before the leader, and round 2 to the seat after it.
Three liars side by side could so pass the lead forward in round 2 and back in round 1, and no block of theirs was ever judged.

## Cause

Only the step to round 1 was chosen so as not to lead back. Liars can also let round 1 fail, and the later rounds took other steps.

## Fix

Every round takes the same stride, and that stride visits more than f seats before it is back (`succession.rs`). So the lead moves along one circle, and cannot get past the honest seat in it.

## Cost

The protocol changes: in most regions, rounds 2 and later have other proposers.

## Tests

`no_f_liars_can_hand_the_lead_round_among_themselves`, for f up to 5, and `every_seat_proposes_once_in_a_lap`

**Attacked.** Checked by hand for any f and region: the stride of one seat backwards always qualifies, so the search ends, and a circle of more than f seats has an honest one. The outside check's own order is the same.
