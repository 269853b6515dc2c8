# G753. A retirement overtakes a spawn, if another gateway frees the key

**State:** fixed

**Found by.** A tester of the fixes to reports.

**How it showed.** A batch spawned keys that had entities, and then retired those. Its gateway was cut off from the homes, while another removed the keys. The spawns then made new entities.

**Cause.** The home says only that the key is free, so the client never learns that the retired entity had it.

**Fix.** From format 10 on, the block of a retirement names the entity's key (`HadKey`). That answers the earlier spawns, whatever the home says.
The block may be unread when the home answers. So a spawn waits for a later retirement that is still open, if the home shows a removal since that was issued, which none of the client's own retirements explains.

**Not taken.** A home that remembers the key's last id would miss a key that is freed twice.

**Cost.** 25 bytes for each such retirement. A spawn that waits so may be waiting for another entity's retirement.

**Tests.** `a_retirement_does_not_overtake_a_spawn_though_another_client_frees_the_key` and `a_spawn_waits_for_a_later_retirement_that_may_have_freed_its_key_unseen`.

**Attacked.** A spawn waited so after its own client's removal that was dated ahead. Such a removal now counts as explained: `a_spawn_after_its_clients_own_removal_waits_for_no_other_entitys_retirement`.
