# M1001. An amendment took a running server's address, or one that could not be taken back

**State:** fixed

**Found by.** A tester of the operator's tools, as two leads. Both were repeated on real processes.

**How it showed.** `amend draft address 3` took the address at which server 1 was running.
And with server 1 dead, a mistyped address for server 3 was enacted. `amend propose` then failed: "it takes 3 of the council's servers, and only 2 answer".
A signed file still went through, but only because the servers keep the links that are up. With those gone, the council would have had no quorum to put the address right.

**Cause.** Nothing looked at an address but its spelling.

**Fix.** A draft and its submission are refused if they give a server, new or old, the address of another that answers and stays.
They are also refused if they move a server without which the council has no quorum. One that is already down or unreachable may be moved, since that can only help.

**Rejected.** Dialling the former address too. A typing mistake would go unnoticed, `amend status` would call a server whole before it had moved, and each outage would wait on a machine that may be long gone.

**Cost.** While the council has no seat to spare, its running servers cannot be moved. The move itself would have halted it.
Addresses are compared as text, so a second name for one machine passes. A mistake that is left standing until another server dies makes two faults, and `amending.md` says how to mend it with files.

**Test.** `an_address_is_refused_if_a_server_runs_there_or_a_mistake_could_not_be_put_right` was seen to fail without the fix.
