# M3617. `baton clock auto-resume` ignores `--at`

**State:** open

**Found by.** A tester of the control plane, on real processes.

**How it showed.** An order for an hour later resumed the world at once after an outage. `--off --at` also acts at once.

**Cause.** The clock's entry does not keep the order's time.

**Proposed fix.** Refuse `--at` for this order. Keeping the time would change the stored entry.

**Tests.** `test_an_order_to_resume_from_an_hour_on_is_not_in_force_now` is expected to fail.
