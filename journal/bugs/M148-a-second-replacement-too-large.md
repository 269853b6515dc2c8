# M148. A server with very many regions cannot be replaced if its group has changed before

**State:** fixed

**Found by.** A tester of the core, on real processes.

**How it showed.** The first `replace` in a group passed. The second was drafted and signed, and `submit` refused it as too large: with 196 regions on a server at f = 1, and with 144 at f = 2. With 144 and 100 it passed. Nothing was lost.

**Cause.** A bill that changes a region's seats again carries a commit of that region, to show that the last change is over. A bill travels whole in a block's outline, and so may take 192 KiB (`protocol/src/amendment/rules.rs`).

**Fix.** [The council orders amendments.](../council-amendments.md) A bill reaches its seats in parts, and each checks the commits. The entry keeps 12 bytes of each, and not its certificate.

**Cost.** Readers take the council's word for a closing. One amendment still has a limit, of about ten thousand seats.

**Tests.** `a_second_server_can_be_replaced_however_many_regions_its_group_has`, and `a_bill_in_parts_is_enacted_only_once_it_is_whole_and_true`.
