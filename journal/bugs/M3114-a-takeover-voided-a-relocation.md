# M3114. A takeover voids a relocation, and a claim voids its own agency's expulsion

**State:** fixed

**Found by.** A tester of the control plane, on real processes. The expulsion was that tester's lead, and a tester that played a lying server showed it.

**How it showed.** `relocate` chose a standby for a dead server's place, and the standby took it first. Each `approve` then said that the proposal might yet be enacted, which it never could.
An admitted agency that claimed its seats after its expulsion was drafted made that draft invalid.

**Cause.** A change of seat that had been made already was refused. An expulsion named no seat that was only promised.

**Fix.** Such a change is [enacted as `Seated`](../drafts-as-shown.md), which does nothing. An expulsion gives each seat that the agency was promised to its present holder, so it takes back what has been claimed. A void draft is refused with 2.

**Cost.** A new clause, which only epochs of format 12 take.

**Tests.** `a_relocation_goes_on_though_its_standby_has_taken_the_seat_already` and `no_agency_voids_its_own_expulsion_by_a_claim_or_a_takeover`.
