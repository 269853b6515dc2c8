# B808. From a saved state, random flows give other cars

**State:** fixed

**Found by.** A tester of the bridges, as a lead.

**How it showed.** With three Poisson flows, cars left up to 16 s from their times, and 265 came where 270 had.

**Cause.** It is in SUMO 1.28: the program `sumo` does the same. A restart without `--load-state` is not affected.

Three causes were found, by saving a state again straight after loading it:

- A flow's next departure is saved to 10 ms, and kept to 1 ms.
- A flow that is still to come draws its first number when it is read, which is at another time after a load.
- SUMO reads the route file again after it has restored its generators. The one for routes had made 72 draws when it was saved, and 102 once it was loaded.

**Tried.** Four Poisson flows, from states at three times, with `--route-steps 0 --precision 6 --save-state.precision 12`. As many cars came as in the whole run, but not all at the same times: the first to differ was 1 s off in each run.
To set that generator back in the state by the extra draws did not mend it. To load the state once more with `simulation.loadState` made it worse.
Without the route file three runs of four were right, but the demand that SUMO had yet to read would be lost. To play from the beginning is exact, and is what the bridge does without `--load-state`.

**Fix.** `--load-state` is refused if the routes, the additional files or the state have a flow with `probability` or `period="exp(…)"`. Whether other draws, such as a random `departPos`, come out the same after a load was not tried.

**Tests.** `test_a_saved_state_is_refused_unless_its_flows_go_on_as_they_would_have`.

Other draws differ too: see [B1292](B1292-other-draws-after-a-saved-state.md).
