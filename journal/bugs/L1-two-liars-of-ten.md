# L1. Two liars of ten pass the lead to and fro

**State:** fixed

**Found by.** The review of `b7cb232`.

## How it showed

At f = 3, two liars five seats apart each said nothing in round 0, so that the other proposed in round 1, where no block is judged. After 20 changes of leader, none of 300 commands had been answered.

## Cause

The step from a leader to the proposer of round 1 depends on the region. A step of five, taken twice, leads back to the leader.

## Fix

A stride is used only if it visits more than f seats before it is back (`succession.rs`). [C8](C8-three-liars-of-ten.md) extends that to the later rounds.

## Cost

The protocol changes: from f = 3, some regions have another proposer in round 1.

## Tests

`two_liars_of_ten_cannot_pass_the_lead_to_and_fro`, `no_f_liars_can_hand_the_lead_round_among_themselves`

**Attacked.** The drill was seen to fail without the fix: 20 changes of leader, and none of 300 commands answered.
