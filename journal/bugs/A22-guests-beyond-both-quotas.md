# A22. Guests who have used up their host's spare room keep its vehicles out

**State:** fixed

**Found by.** The author of the fix of [A7](A7-a-guest-kept-a-vehicle-out.md), as what that fix left.

**How it showed.** It is what is left of [A7](A7-a-guest-kept-a-vehicle-out.md). A host's buses carry guests into a region where their agency has no room, until that is further over its quota than the host has spare.
The next bus with such a guest is refused at every try, and its host pays for each. Under the default quotas that takes a second 320,000 entities or 64 MiB, less what the host holds there.
Entities that are refused back into the region count towards it too.

**Cause.** Three promises conflict, whatever the rule. Let a host carry one guest in, and retire the vehicle, again and again. The host is within its quotas each time.
A guest leaves only by its own agency's command, and crosses only with its vehicle. So each time the region must do one of three things:

- accept both. If it always does, one agency's share of its memory has no bound (promise 63 of [the list](../../lab/promises.md));
- refuse both, and have the guest set down (promise 5);
- refuse both and leave the guest aboard, so that the guest's quota holds up the host (promise 64).

**Fix.** No rule at the border can avoid it. The first is done up to a bound, and after that the third, since it only delays, and only a host that has invited the guest.
The host now has a command, `SetDown`, that puts its guests off. The vehicle then crosses at its next try.

**Cost.** None.

**Tests.** `guests_who_have_used_up_their_hosts_room_keep_its_vehicle_out_only_until_it_sets_them_down`.

**Attacked.** The proof stands for any rule at the border. To charge the guest to its host for good breaks promise 64 another way, and to set it down before the next try breaks 5 a second later.
To refuse the boarding would need one count of the agency's entities in all regions, which a split does not allow.
