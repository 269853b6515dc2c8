# B1292. From a saved state, other random draws gave other traffic too

**State:** fixed

**Found by.** Trials of the bridges and the importer.

**How it showed.** SUMO 1.28 played 100 cars for 800 s, whole and from states at 60 s and 333 s. Every position was compared.

| what is random | after `--load-state` |
| --- | --- |
| a driver's imperfection, `speedFactor`, a `vTypeDistribution`, devices, or a vehicle's `departPos`, `departLane` or `departSpeed` | the same |
| the default driver, in a state without `--save-state.rng` | up to 327 m off |
| `arrivalPos` or `arrivalLane` | other arrivals, and up to 80 m off |
| a person's `departPos` and `arrivalPos` | up to 271 m off |
| a `routeDistribution` | up to 404 m off |

**Cause.** That of [B808](B808-random-flows-from-a-saved-state.md): SUMO draws again as it loads. It saves its generators only if asked to.

**Fix.** `baton-sumo` always has them saved, and refuses a state without them. It saves a state again straight after loading it, and refuses it if the generators have moved.
That caught each case above but a `routeDistribution`, which is refused by name, as random flows are. A list of attributes would have missed whatever was not tried.

**Test.** `test_a_saved_state_is_refused_unless_its_cars_draw_what_they_would_have`.
