# G956. The simulator's operators missed the old disk of a former twin

**State:** fixed

**Found by.** The simulator, in seeds 10000002000930000576 and 10000002000930000623. Seed 10000002000930000650 ends in the same halt, but no twin caused it: that is [S900](S900-a-lying-newcomer-silences-itself.md).

**How it showed.** After a power cut, a group with the default settings stayed halted. Three servers were in doubt, and the fourth waited to rejoin.

**Cause.** The halt is O30, which operators end with `baton trust-disk`. The simulator's did not, since they knew of no fault beside the power cut. But the fourth server had been a twin, and its disk lacked what the other twin had signed.

**Fix.** A former twin that waits to rejoin counts as another fault. The first fix excused any former liar, which a second reader found too wide.

**Cost.** None. With no such server, the world must still recover by itself.

**Left.** Only the simulator's operators changed. The halt itself, [O30](O30-an-old-disk-in-a-power-cut-of-all.md), remains.

**Tests.** Seed 10000002000930000623, which was seen to fail without the fix.

**Read again.** A third reader, of the narrowed fix, found it right. Only a server that has been a twin, and is waiting to rejoin at that moment, calls the operators, and they vouch only for whole disks. Its disk does lack votes that its key has signed.
The excuse holds in any group of that world, as it does for every other fault that calls them.

The same reader went through the changes to `lab/simulator/tests/seeds.rs` since `066d6f8d`, and found none weaker. No seed, take or symptom is gone. O31's test has the same seeds and takes, and must now pass.
G303's plays the same four seeds in another order. `plot.Stalls` is not demanded of the first 350 seeds because they cannot draw it, and has 24 of its own. The rest are additions.
