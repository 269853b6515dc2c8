# The tests and promises that changed for the full size

A reader who wrote none of the changes read `221e43b9..90250d04`, and compared the promises with the release, `e46d6d56`. Nothing was run, so each risk of a flaky test comes from the code alone.

| what changed | verdict | what would restore it |
| --- | --- | --- |
| the density in `test_gis.py` | Stricter. Its counts are exact and of one tick. A live region is now asked for alone. | |
| the populous density in a pause | **Weaker.** No test shows any longer that a large world keeps its certified counts in a pause. The unit test has only the limit, so `Live::shared` could ignore it. | A test of that choice, with a limit that tests can lower. |
| `reads.py` | Stricter. The 2% is gone. | |
| a sample's size in `pages.py` | **Weaker.** The 5% is widened by the gateway's own `sample_of`, which nothing checks. A count that is half the truth excuses a sample of twice the limit. Places are checked as before, and more often. | Compare `sample_of` with the snapshot's count. |
| `a_dead_recorder_does_not_hold…` | The same assertions. Only deadlines are longer. | |
| `remote_clients…` | As strict. Two lower bounds and a test of the routes replace a bound on speed. | |
| the truck's screenshots | Stricter. Words can no longer pass for the truck. | |
| the sampler's names | As strict. The old case with a key expected the wrong number. | |
| the allocator's crowd | **A little weaker.** It has the same 512 crossings and two seconds, but no longer checks which size of buffer is kept. | Assert the size for both states. |
| `regions_take_turns…` | **Weaker.** One seeking region used to leave one download. The test now needs three for that, and one leaves three. | Assert the places for one and two, and record the new rule. |
| the client's bench | As strict for the old tests. Its check for spinning is off for a late client. | Check it against the time that the client has read up to. |
| `test_demo.py`, `timing.py`, the drivers' counts | Stricter. | |
| the squares' test, `tiles.py`, `load_curve.py`, the judge's checks, two planted bugs | As strict. They follow the code. | |
| promise 130 | Its age is the same. But the release counted the mirror's regions live, and a halted region from its checkpoint. Now the first needs all of the grid's regions, and the second adds nothing. That is the price of G1854's fix, and [is recorded](one-tick-densities.md). | |
| promise 391 | **Weaker** for worlds of 250,000 to 4 million, which are now downloaded in a pause. It is stronger on counting once. The release has neither it nor a promise to play on to a pause. | The old limit, or the old words beside the reason. |
| promise 393 | Stronger, but **it says too much**. [The design](one-tick-densities.md) admits a double count at a box's corner or beside a loading region. The release lacks it. | Fix that case, or list it as a known issue. |
| promise 62 | The same words. It was broken already, and L2142 replaces L1703. | |
| "now" in `protocol.md` | Looser: the tick that was due when the read began will do. A read still has all that was confirmed before it. | |
| other pages | Narrower: a read of over 250 new regions keeps none, and SUMO's restart needs the state folder. Eight recorders need 1.2 Gbit/s, where it was 1. The page on testing has moved to `lab/suite` and `CONTRIBUTING.md`. | |

## New tests that could fail on a busy machine

`test_the_words_on_a_stale_region_do_not_pass_for_a_truck` ends while its route is still fetching. The other map tests whose routes fetch end with `page.unroute_all(behavior="ignoreErrors")`, and it should too.

`test_a_replayed_density_is_of_one_tick` runs 272 regions at 20 ticks a second, where the other tests of that width use 2. Its pause must be done in 60 s.

The fixture of `test_html_report.py` gives 18 orders at ten times real time, when a list of commands lasts half a second. It ignores every HTTP error, so one expired order fails later and obscurely.
It should give the orders at normal speed, and allow only the one refusal.

No new test has a fixed port or an assertion on speed.

## New tests that cannot always fail

`the_priority_is_raised_if_that_is_allowed_and_then_put_back` proves nothing without the right to raise a priority, and `only_a_nice_runtimes_own_threads_give_way` nothing at niceness 19. Neither fails for that reason.

## What was mended

| test | the mend |
| --- | --- |
| the stale region's words | The `page` fixture now ends every route, so that no map test has to. |
| the replayed density | It runs at 2 ticks a second. It waits until a car has crossed, where it waited for tick 30. |
| the report's orders | They are given at normal speed, and only the one refusal is allowed. The bus is faster, so that the test takes no longer. |
| a sample's size | `sample_of` must be within 5% of the snapshot's count, allowing for the sample's own growth since the count. Against a real gateway with 28,500 on the screen it passed, and it failed with the count halved. |
| a vast world in a pause | The whole choice is now `Reading::is_played_on`, whose test has each size, each allowed age and both ticks. It failed with the limit ignored. No test runs 4 million entities, so the call in `Live::shared` is tested only for a world that is played on. |
| `regions_take_turns…` | A new test has the places for 0 to 4 and 10 seeking regions. The rule is new on purpose: each takes one place, and one is always left. Under the old rule one region that could not begin would hold 511 others to one download. |
| the allocator's crowd | The test reads the size back from the allocator, before, in and after a crowd. It failed with the two sizes swapped. |

A whole run of `.ci/run` on `e1ba5de4`, before these mends, passed on 32 cores with a load of 120 to 540. So each risk above is from reading, and none was seen to fail.
