# R1206. A hold was approved unseen

**State:** fixed

**Found by.** Trials of [named recorders](../named-recorders.md), on real processes.

**How it showed.** One agency asked for `--hold 4000000000`. `baton recorders approve` signed that, and showed it only afterwards. Such a recorder fills the disks, with no warning and no hold.

**Cause.** The command named the recorder, and not its terms.

**Fix.** It refuses a hold of over an hour, unless `--hold` repeats it.

**Tests.** `a_long_hold_is_not_approved_unseen_and_a_name_that_cannot_be_listed_is_an_error`.
