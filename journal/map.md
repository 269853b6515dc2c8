# The live map

**Problem.** A wall display of a world of two million entities, in a browser, with no internet.

All figures are from a shared 32-core machine at a load average near 100, so times are pessimistic
and noisy. It has no graphics card: Chromium drew in software, at one to three frames a second.
**The frame rate on a real card has not been measured.** What was measured is what the page fetches,
and the script that it runs.

## Fetch the screen, not the world

On 2.03 million people in 208 regions (`baton init`, 12 servers), in a 1920 by 1080 window:

| on the screen | shown as | a request | how often | its median time | complete after |
| --- | --- | --- | --- | --- | --- |
| the whole world | density | 125 KB | 1 a second | 57 ms | 12 s |
| 6 regions, 8,800 entities | entities | 264 KB | 4 a second | 37 ms | 2.3 s |

The gateway then held 112 MB. At 30 bytes an entity, the whole world would be 61 MB a view.

The page polls, and does not use `/v1/watch`. A view stands alone, so a pan, a slow tab or a restarted
gateway needs no resuming, and its sample bounds the page's work. A watch was not built to compare.

## Dead reckoning is done in script

A shader could add velocity times time. But easing out a turn, holding at a border and picking all
need the same positions, and moving 40,000 takes 0.3 ms a frame. The cost was elsewhere: a profile showed
most of the page's script time in matching each view's ids to the last one's. An id has its birth region
above bit 32, so a `Map` boxes it. For 40,000 entities in Node, 200 rounds:

| matching a view | median | best |
| --- | --- | --- |
| a `Map`, positions through closures | 26 ms | 14 ms |
| a table in typed arrays, positions through methods | 8.7 ms | 1.7 ms |

Colours and headings take another 9 ms (best 4.8) for each view.

## What the screenshots and tests changed

- Fire is drawn as light that adds up. At full strength a front was a yellow band, the colour of a
  held border. Dimmed, a single spot fire failed the test that looks for it. Brightness now goes by number.
- A lone truck released towards a dead region was frozen for a minute with no border shown as held,
  because status counted only those who wait *behind* an overdue release. Replicas now report that too.
- The regions' counts summed to 17,657 of 18,154 during a cut, which looked like a loss: they leave
  out those who are frozen at a border. The total now adds them, and is rounded, as it is no snapshot.

## The demo

The town is all in genesis, with routes and departure times, so nothing drives it and the audit
needs nothing new. A visitor's fault is the drill's own, added to its schedule. The demo's gateway signs no
commands, since the audit counts a command that the drill never offered as a violation.
