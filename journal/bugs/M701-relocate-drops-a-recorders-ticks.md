# M701. `relocate` throws away the ticks that a late recorder needs

**State:** fixed

**Found by.** A tester of the operator's tools.

**How it showed.** A recorder was down for longer than `keep_ticks`, well within the servers' budget, and a region was relocated. The recorder then lacked 900 ticks of it for good.

**Cause.** A newcomer fetched only `keep_ticks`, and each leaver deleted the rest.

**Fix.** A server now fetches back to the oldest recorder's place that it knows of (`Store::ticks_wanted`). Until then it says `restoring`, which holds up [the next step](M700-relocate-loses-history.md), tells readers to wait, and trims nothing of that region.
The last `keep_ticks` still come first. Any agency can claim to have a recorder, so the rest is given up once it no longer fits the budget, or 2f mates lack it and the others are silent.

| option | why not |
| --- | --- |
| Refuse the move while a recorder is behind | Any agency could block its own expulsion. |
| Always fetch all that mates have | At 1,600 blocks a second, a calm region's history would keep each new disk `restoring` for far longer, mostly for nobody. |

**Cost.** While a recorder is far behind, a move takes longer, and what it fetches pushes the newcomer's oldest history out of its budget.

**What it left** is [R727](R727-a-new-disk-knows-no-recorder.md).

**Tests.** `a_recorder_goes_on_though_a_region_has_moved_to_other_servers_meanwhile`, `a_new_disk_fetches_what_a_recorder_lacks_however_slowly_and_keeps_it` and `no_recorder_makes_a_disk_fetch_more_than_its_budget_holds`.
