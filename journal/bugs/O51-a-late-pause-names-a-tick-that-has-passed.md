# O51. A pause that the council decides late names a tick that the regions have passed

**State:** open

**Found by.** The witness, in seed 92006, at its last pause. No fault was being played, but the machine's disk was busy: 110 slow writes and syncs in those seconds had a median of 222 ms.

**How it showed.** `baton clock pause` said that the world was paused at tick 4164, and named no region that had not heard. All four regions stopped at 4166, and 1.8 s later the pause moved up to that tick.
Nothing was lost, and the regions agreed. But a snapshot or a branch of the tick that was named lacks the last ticks.

**Cause.** A motion takes effect two seconds after it is drafted, however slow the council is. This command took 2.4 s, so the servers heard of the pause after its tick was due.
The documents allow a pause to move up for a group that has not heard of it, and say that the command names such groups. Here every group had heard by the time of the answer, only too late.
`Client::enact` waits for the pause's time, and does not look at where the regions have stopped.

**To repeat it,** make a world with `baton init town --grid 2x2`, and run its servers with slow syncs:

```sh
strace -f --seccomp-bpf -o /dev/null -e trace=fdatasync -e inject=fdatasync:delay_exit=300ms baton up town
```

Start the clock, and compare the tick of `baton clock pause` with that of `baton clock` six seconds later. On `c05d2169`:

| added to each sync | the command took | the pause moved up by |
| --- | --- | --- |
| 150 ms | 2.0 s | no tick, five times |
| 300 ms | 3.5 to 4.8 s | 16, 1 and 4 ticks |
| 450 ms | 5.2 to 7.5 s | 35, 0 and 16 ticks |
| 700 ms | all of its 10 s | It named no tick, and said that the outcome was unknown |

**A fix, not tried.** When the decision comes after the pause's time, the command could wait until the regions stand, and name their tick.
Their committed ticks alone do not show that they stand: votes that were signed before the pause was heard can still commit a block. So servers would have to tell the furthest tick that they have voted for.

**Test.** `a_pause_that_is_decided_late_is_not_confirmed_at_a_tick_that_a_region_has_passed`, which is expected to fail.
