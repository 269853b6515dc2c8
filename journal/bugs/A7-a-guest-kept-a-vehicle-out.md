# A7. One guest kept another agency's vehicle out for good

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** A rider whose agency had filled its quota in the next region had the vehicle refused at every try, and the host paid for each.

**Cause.** A release was refused as `Full` for anyone's quota, and everyone stayed aboard.

**Fix.** Guests may exceed their agency's quotas by as much as their host has spare in that region (`region/src/tick/admission.rs`). So the vehicle crosses with all aboard. They still count against
their own agency, which can bring in or spawn no more. The host's room is only the bound, and it loses none. The audit and the outside check follow.

A first fix set such guests down at the border, which broke the promise that a refused entity keeps its riders. That is undone. When the host's spare room is used up too, the refusal is `GuestsFull`,
and all stay aboard. No rule can avoid that case: [A22](A22-guests-beyond-both-quotas.md).

**Cost.** A new rule of execution. An agency that others carry can hold in one region its own quota and its host's. Large guests still cost their host on crossings that succeed.

**Tests.** `one_guest_over_its_quota_does_not_keep_its_hosts_vehicle_out_for_good`, `guests_over_their_quota_do_not_stop_their_hosts_other_entities`, `a_refused_vehicle_keeps_all_its_riders_whoever_has_no_room`,
`a_guest_may_exceed_its_quota_by_as_much_as_its_host_has_spare_and_no_more`, and the audit's `a_rider_counts_against_its_own_agencys_quota`.
The third replaces `only_the_guests_whose_quota_keeps_a_vehicle_out_are_set_down`, with the same cases. The fourth replaces `one_guest_has_a_vehicle_refused_where_the_guests_agency_is_at_its_quota`, which demanded the bug.

**Attacked.** By reading. A host is judged by its own entities alone, so no guest takes its room, and a guest is aboard only by its own agency's command. The region, the audit and the outside check add up the guests in the same order,
and the first two both count what is set aside. Colluders can now forge an agency's entities up to its quota and the largest other one together.
