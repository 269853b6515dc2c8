# W52. A test of the map took "No contact" for the end of a gateway's answers

**State:** fixed

**Found by.** A test that failed once, on one core of a very busy machine.

**How it showed.** `test_a_map_takes_nothing_from_another_world_before_it_has_learnt_of_it` found "All regions live" where it expected "No contact with the gateway".

**Cause.** The test was wrong. It killed a gateway, waited for "No contact", and took any later sign of life to come from the next gateway, which serves another world.
But a busy page says "No contact" whenever it has read no answer for 3 s, and may read the first gateway's last answers after that. They are of the right world.
The times in the logs fit this, and with those answers held back the test failed in the same way in 2 runs of 2.

**Fix.** The test waits until the page has had a request for the status and one for the view refused. The page asks one of each at a time, so no answer is left by then. Its assertions and limits are the same.
`test_a_map_does_not_show_another_world_under_the_old_name` took the same for granted, and waits too.

**Cost.** None.

**Tests.** Those two. The first now passes with the answers held back, and still fails if the map does not name its world in its requests.

**Attacked.** A second reader agreed that the test was wrong, and found it as strict.
