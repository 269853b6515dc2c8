# G156. Below 20 ticks a second, an `unknown` command took effect long after its five minutes

**State:** fixed

**Found by.** A tester of the clients, on real processes.

**How it showed.** At 5 and at 10 ticks a second, a gateway was cut off and a command ended as `unknown`. The link healed six and a half minutes of the exercise later, and the command applied.
A caller who had waited the promised five minutes, and sent it again, had it twice.

**Cause.** The five minutes were written as 6,000 ticks, which is 100 minutes at one tick a second. So was the horizon of [G1](G1-outage-command.md), beyond which a client signs nothing.

**Fix.** Each is five minutes of the exercise or 6,000 ticks, whichever comes first (`Options::validity_in`, `horizon_ticks`). That covers the gateway and `baton send`. From 20 ticks a second up, nothing changes.
`baton inject` dates its rows itself, and promises no five minutes: it sends a row until that has an answer. The horizon holds for it too.
The simulator's and the drills' clients keep their validity in ticks, so that their judges ask what they asked before.

**Cost.** In a slow world a command outlasts a shorter outage or backlog than it did. The horizon keeps its margin of 200 ticks, so at one tick a second commands wait in the client once the world is 100 s behind the clock.

**Tests.** `a_command_that_is_cut_off_takes_effect_within_five_minutes_or_never`,
`no_list_outlives_the_five_minutes_after_the_tick_at_which_the_world_stands`.

**Attacked.** On real processes the first case passes at 5 ticks a second: the command never applied. At one tick a second and ten times the speed, commands were obeyed after 150 idle ticks, and after every server had been killed and restarted. Three that had ended as `unknown` in that outage did not undo the later ones.
