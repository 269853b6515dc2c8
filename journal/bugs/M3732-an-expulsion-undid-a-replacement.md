# M3732. An expulsion undoes a replacement

**State:** fixed

**Found by.** A tester of the fixes, on real processes.

**How it showed.** An admitted agency was promised two seats of a server that was being replaced. Its expulsion was signed, it claimed the seats, and the file was submitted. The old server voted on in those two groups, while `amend status` called every group whole, which is the word to destroy its key.

**Cause.** The fix of [M3114](M3114-a-takeover-voided-a-relocation.md) gave the seats back to the old server. The claim had ended its successor's promise of them, and the council looked only for more retirements, and not for fewer.

**Fix.** The expulsion [promises those seats to the successor again](../drafts-as-shown.md). Any draft is void once it would keep a server that is being replaced.

**Cost.** In format 12, a promise outlasts a change of its seat by the same amendment.

**Tests.** `an_expulsion_undoes_no_replacement_whoever_claims_first`, and the seeded `no_expulsion_undoes_a_replacement_or_is_voided_by_its_own_agency`.
