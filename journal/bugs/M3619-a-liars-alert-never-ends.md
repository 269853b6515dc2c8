# M3619. The alert for a liar cannot be ended once it is replaced

**State:** open

**Found by.** A tester of the control plane, on real processes.

**How it showed.** A liar was replaced, as `baton status` advises. The critical `BatonMisbehaviourProven` went on firing through restarts, and `pardon` answered that the server is retired.

**Cause.** `standing_offences` keeps retired servers, and so does `gateway/src/offences.rs`.

**Proposed fix.** Leave retired servers out of the gauges.

**Tests.** `test_a_liars_alert_ends_once_it_has_been_replaced` is expected to fail.
