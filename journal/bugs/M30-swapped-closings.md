# M30. Whoever passed an amendment on could swap its closings

**State:** fixed

**Found by.** The review of `b7cb232`, as a suspicion. Who then showed it is not recorded.

**How it showed.** An enacted amendment with a later commit in place of its closing was accepted. That widened the heights at which an older roster is heard.

**Cause.** The clerk's header named the amendment's hash. The closings are in the bill around it, and nobody signs them.

**Fix.** The header names the hash of the whole bill.

**Cost.** The clerk's headers change.

**Tests.** `whoever_passes_an_amendment_on_cannot_swap_its_closings`.

**Attacked.** By reading only: the hash covers the seals and the closings, and a bill with a closing too many is refused.
