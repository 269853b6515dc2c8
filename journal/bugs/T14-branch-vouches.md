# T14. `baton check` passed any branch that we had made, whatever went into it

**State:** fixed

**Found by.** A second reader, attacking the fixes of [T4](T4-forged-branch.md) and [T9](T9-server-in-our-name.md).

**How it showed.** A card in fire's name gave fire's seats to another's key. Fire made the branch with it, as everyone must, and its server's key was on the server's machine, so nothing objected.
A branch of the world file that came inside a recording passed too.

**Cause.** The mark of [T4](T4-forged-branch.md) said that we had run the command. It was taken to say that we had signed for the result.

**Fix.** `baton branch` refuses a card that gives an agency of this folder keys that it has not enrolled there. It leaves its mark only if the parent passes the check
in the folder of one of its agencies, and otherwise warns. It still makes the branch, which may be the only way out.
An agency that has enrolled again has no marks to hold the parent against. It says so with `--keys-lost`, and relies on comparing the id.

**Cost.** The parent's genesis is made again from its loads, which must still be in the folder.

**Tests.** `a_card_for_a_branch_cannot_give_our_seats_to_another_s_key`, `a_branch_passes_the_check_only_if_its_parent_does`.

**Attacked.** At first, an agency that gave its own card to a parent with other keys in its name was taken to have enrolled again, so that parent was not checked.
Nothing in the folder tells the two cases apart, which is why it now takes the operator's word. `our_own_card_does_not_make_a_branch_of_a_forged_parent_pass_the_check` shows it.
With the real program, a parent with another's agency key or server key in our name gave no branch that passed, with our card or without, and nor did an edited branch.
Two ways did, and are now closed. Without `--world`, a `keys` folder that the sender had put into the recording was taken for ours: that is now refused (`keys_that_come_inside_a_recording_are_not_taken_for_ours`).
And `--keys-lost` was believed of an agency that had lost none: it now counts only if a card gives that agency new keys (`an_agency_that_gets_no_new_keys_checks_the_parent_whatever_it_says`). Nobody has attacked these two.
