# A7. One guest kept another agency's vehicle out for good

**State:** fixed

**How it showed.** A rider whose agency had filled its quota in the next region had the vehicle refused at every try, and the host paid for each.

**Cause.** A release was refused as `Full` for anyone's quota, and everyone stayed aboard.

**Fix.** If the host has room, the refusal is `GuestsFull`, and names the agency that has none. The source sets down that agency's riders, and no others.
After any other refusal everyone stays aboard. The audit and the outside check follow.

**Cost.** A new reason for a refusal. In this one case a refused vehicle does not keep all its riders: the alternatives are to exceed a quota, or to let one agency stop another. Large guests still cost their host on crossings that succeed.

**Tests.** `one_guest_over_its_quota_does_not_keep_its_hosts_vehicle_out_for_good`, `guests_over_their_quota_do_not_stop_their_hosts_other_entities`, `only_the_guests_whose_quota_keeps_a_vehicle_out_are_set_down`.

**Attacked.** The outside check demands the new reason exactly, and that only those riders are set down. The exception to "with its riders" was missing from `docs/promises.md` and the list of promises, which now state it.
