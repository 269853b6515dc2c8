# T900. An old cue whose row had left the list set off a later one

**State:** fixed

**Found by.** Reading. It is what [T702](T702-a-cue-set-off-another-row.md) left.

**How it showed.** A player started on a list without row 2, which had a cue of format 9. That cue still counted for a new row 2.

**Cause.** Only the cues of the list's rows were tied to their commands.

**Fix.** The others are tied to none, so such a row is said to need a new cue.

**Tests.** `an_old_cue_whose_row_has_left_the_list_sets_off_no_later_row`. It was seen to fail without the fix.
