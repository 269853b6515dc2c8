# R3602. The timeline drops an order to evacuate

**State:** fixed

**Found by.** A tester who directed an exercise, on real processes.

**How it showed.** Fifty people gave 210 orders each, and a fire was redrawn 120 times through the same gateway. The order to evacuate a zone was then nowhere in the report, and the timeline gave no hint.

**Cause.** Drawings are the longest series, so `make_room` in `report/order_book.rs` drops their words. `milestones.rs` reads only what is left. By reading, closures can go in the same way.

**Fix.** Milestones are noted as they happen, apart from the list of orders. Beyond 10,000 of their own, the longest series lose their last ones, and the timeline says how many.

**Cost.** The page can have up to 10,000 more lines.

**Tests.** `test_the_timeline_has_an_evacuation_among_many_orders` and `a_simulators_drawings_crowd_out_nobody_elses_and_are_counted`.
