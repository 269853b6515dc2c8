# M1262. A small link blocks an expulsion

**State:** fixed

**Found by.** Trials of [K33](K33-allowances-do-not-follow-the-seats.md)'s fix, on real processes.

**How it showed.** Five agencies declared 20 Mbit/s each. `baton amend` refused to expel one: "That takes 26 Mbit/s, and its card says 20".

**Cause.** Assembly lowers the rates until they just fit the smallest link, and an expulsion gives the others more shards. So a hostile agency kept its seats until four amendments had lowered the others' quotas, by an amount that nobody was told.

**Fix.** An expulsion lowers those rates in the same amendment (`fit_allowances`). It needs over two thirds of the agencies anyway, and they are shown each change. `move` and `relocate` can wait, and are still refused.

**Test.** The end of `a_seat_in_a_further_patch_is_refused_if_the_link_cannot_carry_its_allowance`.
