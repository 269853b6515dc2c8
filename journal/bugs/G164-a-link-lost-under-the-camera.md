# G164. The map ignored a link that was opened while it wrote its camera

**State:** fixed

**Found by.** CI, in which `test_the_maps_buttons_direct_the_clock_for_the_control_token_alone` failed once.

**How it showed.** A tab showed the map with the view token, and the link with the control token was opened in it. The director's buttons never came, and the camera went to 0°, 0°.
When the link was opened just as the page was laid out, that happened in 6 of 40 tries.

**Cause.** A link that differs only in its fragment does not load the page again. The browser changes the address at once, and tells the page a moment later, which then read the address (`web/src/main.tsx`).
But the map keeps its camera in that same fragment. If it opened or moved in that moment, it had written over the token.

**Fix.** The page reads the link from the event, which keeps it as it was opened.

**Cost.** None.

**Tests.** `test_a_link_is_taken_though_the_map_writes_its_camera_over_it` forces the order. The test that failed is unchanged.

**Attacked.** In the first case none of 100 links is now lost. A tester's eight tries included two links at once and a change back to the view token. The map took each, and left no token in the tab's history. Before the fix it failed four.
