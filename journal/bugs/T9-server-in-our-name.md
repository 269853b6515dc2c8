# T9. `baton check` vouched for a server that the clerk had added in our name

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** The clerk added a server with its own key to fire's card, and sent all the cards back with the world file. Fire's check passed, and the clerk had two seats of four in some groups.

**Cause.** The check trusted the agency's own card, which lies among the files that others send, and looked only at the servers whose keys were in the folder.

**Fix.** Enrolling keeps a copy of the card with the keys. The check fails unless the world has just those keys in the agency's name.
A server's key may be moved to its machine, and its address changed, without failing it.

**Cost.** The check must run in the folder where the agency enrolled.

**Tests.** `a_clerk_cannot_add_a_server_of_its_own_in_another_agency_s_name`, and for honest use `a_server_s_key_and_its_address_may_move_and_the_check_still_passes`.

**Attacked.** A branch's `--card` was another way in ([T14](T14-branch-vouches.md)). The changed test is stricter: it demands a failure, and its reason.
