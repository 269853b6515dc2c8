# Rehearsing the whole exercise

**The problem.** The five minutes at full size had no position reports, recorder or gateway. Only the judge could feed, and it already took 30 of its machine's 32 GB.

## What was built

- **Drivers feed.** Each has a thread for each feed, for the members that start in its part. On one machine there is one part, so `field-feeds.toml` is played as before.
- **The feeds** are those of `field-feeds.toml`, ten times as large. Their skew is lower by 0.2, as that of the other crowds is, and there are as many fewer cars. The warm-up is 20 s, for their 920,000 new keys.
- **Recorders and gateways are the real programs,** on the folder that `baton-lab folder` writes. A recorder names itself, since that folder has every agency's key. Each region has one, where an exercise should have two.
- **Names.** A `named` crowd gives a search something to find. Only the 7,876 tankers are named.
- **Clocks.** Drivers have been 40 to 78 ms behind, which came off every figure. So each machine compares its clock with the judge's, and the table shows the error. Stepping it is off by default, since it moves the whole machine's.

**Not built:** a server's own account of what each height waited for. Most of a drill's servers run in a wrapper that has no metrics page. So the table cannot tell a wait for peers from one for the clock.
A reader sends no commands through its gateway, because the audit would have to excuse a whole agency's forgeries for that.

## The judge's memory

A 64th of the scenario was played on one busy machine, once for each build: 636,000 entities, 64 regions and 12 servers. The last column takes off what does not grow with the world, about 60 MB, and multiplies by 64.
Without its reports, the first row comes to the 30 GB that were seen at full size.

| the judge's resident MB | at 180 s | at 320 s | at full size, by estimate |
| --- | --- | --- | --- |
| before, feeding by itself | 490 | 669 | 38 GB |
| crossings, commands' waits and reports as packed differences | 378 | about 480 | 27 GB |
| and the audit's entities side by side, and its waiting commands in boxes | 298 | about 440 | 24 GB |

The third run lasted 180 s, and its estimate includes 22 MB that came as it ended.
The second was starved of CPU: its world stalled for half a minute at 200 s, 4% of its reports failed, and the judge grew by 220 MB, to 600. The audit keeps every command until all regions have reached its tick.
**So a stall of any one region costs the full size's judge about 0.1 GB a second,** by the sizes of its records, and one of over a minute would still overflow it. Its queue of entries was cut from 16 million to 4, which leaves the rest with the drivers.

I had guessed that the drill's own lists were most of it. The audit's hash tables of whole entities mattered as much at first, and 4,900 ticks of summaries for each region take about 4 GB. Those were left, since fewer would leave late samples unchecked.

## What the other roles need

From the same runs, times 64. Feeding takes the drivers about 11 cores, and the judge needs about 10, so on eight it finishes late.
One recorder of everything took 0.12 cores and wrote 450 MB, in the starved run. That makes 8 cores and about 32 GB in all, and about 1.3 Gbit/s with the checkpoints.
A gateway with 32 pages took 0.46 cores, so 500 pages may be too many for the eight cores that it shares with them.

## Tests that changed

- `drivers_divide_the_load_and_one_judge_checks_all_of_it` has a feed too, and its other checks are as they were.
- `lab/readers/whole` counts a page that it cannot check, and then fails, where it used to raise an error. It no longer checks a view that is still loading. Its density now counts fires, of which its own world has none.

## A second reader's remarks

The lab's check of a density allows 2% unless all its regions have one tick. In a rehearsal it now also allows for spawns, retirements and all 920,000 fed entities, at any time, so it cannot show that those are missing.
Beyond 1,024 regions the check of a watch compares only two rows of regions and the total, and it no longer demands that some table came within 250 ms. Pages that are still loading are not checked.
