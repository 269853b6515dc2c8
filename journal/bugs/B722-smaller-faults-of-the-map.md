# B722. Six smaller faults of the map

**State:** fixed

**Found by.** A tester of the map, who saw each once.

**How it showed.** A zoomed-out replay said 30× and played at 10×. Its slider ran on while the gateway was down. A closure hid the speed from the header. A closed region lost its mark while it was unreachable. The demo went on showing a refusal. On a narrow screen a card opened out of sight.

**Cause.** The playhead gave the speed that was asked for, and moved on whether or not a cue was shown. An unreachable region reports no closure. The other three had not been thought of.

**Fix.** The playhead gives the speed that it makes, and goes back to the screen's tick after a failure. The header adds the speed, the last known closure stays, a refusal goes when the demo does something else, and a card is scrolled into sight.

**Cost.** None.

**Tests.** `playhead.test.ts`, `test_a_closure_hides_no_speed_and_stays_while_its_region_is_unreachable`, `test_on_a_narrow_screen_a_card_opens_in_sight`, `test_the_demo_forgets_a_refusal_once_something_else_is_going_on`.
