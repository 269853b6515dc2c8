# R3602. The timeline drops an order to evacuate

**State:** open

**Found by.** A tester who directed an exercise, on real processes.

**How it showed.** Fifty people gave 210 orders each, and a fire was redrawn 120 times through the same gateway. The order to evacuate a zone was then nowhere in the report, and the timeline gave no hint.

**Cause.** Drawings are the longest series, so `make_room` in `report/order_book.rs` drops their words. `milestones.rs` reads only what is left. By reading, closures can go in the same way.

**Proposed fix.** Take milestones from the stream of deeds, as they happen.

**Tests.** `test_the_timeline_has_an_evacuation_among_many_orders` is expected to fail.
