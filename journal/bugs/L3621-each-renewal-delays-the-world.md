# L3621. Each renewal of the lease delayed the whole world

**State:** fixed

**Found by.** A tester of faults and recovery at full size, on real processes.

**How it showed.** With no fault, the world's p99 handoff rose from about 90 ms to between 380 and 615 ms every 10 s. With 800 servers the median rose from 135 ms to about 250 at each renewal.

**Cause.** `Clock::adopt` hurried a renewal down every link, as it did a pause.

**Fix.** An entry is pushed only if it cannot wait. Any other is offered, and each server and client fetches it from one source. [The journal](../spreading-entries.md) has the rules and the figures.

**Cost.** A renewal reaches a server up to about two seconds later, and a client two more.

**Tests.** `each_server_is_sent_one_copy_of_a_renewal`, `only_a_seat_sends_its_clients_a_renewal_and_every_server_sends_a_pause`, `a_renewal_is_fetched_from_one_server_and_from_the_next_if_that_one_only_offers`.
What must not get later is in `a_pause_an_amendment_and_a_named_recorder_take_one_trip_from_the_seats`, `a_server_that_can_fetch_nothing_is_sent_an_entry_before_its_own_runs_out` and `renewals_get_round_past_lost_late_and_lying_sources`.
