# T2081. The words on a stale region passed for a truck in the map's tests

**State:** fixed

**Found by.** `test_a_click_on_a_truck_shows_its_custody`, once on a busy machine. That run's output was not kept, so this is a cause that was shown to exist, and not proven to be that one.

**Cause.** The tests look for a truck by its colour. A region that is loading or late has words on nearly the same colour, which reach the truck's places. So the test could click before the truck was drawn, or see it after it had left.

**Fix.** The screenshots leave those words out. They also used to hide what was under them from the checks that nothing is drawn there.

**Tests.** `test_the_words_on_a_stale_region_do_not_pass_for_a_truck`.
