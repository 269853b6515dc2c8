# Five hundred pages on the whole exercise

## The problem

At full size a gateway with 500 map pages took 5.2 of its 8 cores and 8.4 GB, and refused 1,435 requests. The servers were 0.2 to 0.7 s late.
No route is a long poll. The benchmark asks as the map does, one request of each kind at a time, so a page that waits does not ask again.

| route | median wait | what it was |
| --- | --- | --- |
| `/v1/world` | 315 ms | An answer of 304, which takes no work. So this is how long any task waited for a thread. Those threads also applied every block of about 1,400 regions, *est.*, and a feed holds its thread while its sheet is drawn. |
| `/v1/status/changes` | 56 s | Each caller took a lock just to be given the last survey. 500 callers, each woken 0.1 s after the one before, make 50 s. |
| `/v1/view/changes` | 13.7 s | Views and densities shared eight turns, and 40 were served a second. A view's picture was taken before its wait, and a region keeps about 5 s of changes. So each answer was too old to go on from, the next was whole, and that kept the queue long. |
| `/v1/density` | 10.7 s | The same queue, whose timeout is 10 s. |
| `/v1/shapes.geojson` | 2.5 s | It was shared already. But it is several steps, each of which waited for a thread, and one queued with the loads of regions. |

These causes come from reading the code beside the run's counts. No profile was taken at full size.

## What changed

- **The mirror's feeds have a runtime of their own,** and its loads their own threads. A watch is now woken from another runtime, which was not timed.
- **Changes, whole views and densities have a queue each.** The last two get half of the cores each.
- **A view that has waited moves on** to the newest tick that its regions have, so its page can go on with changes.
- **All who wait for a survey get it at once.**
- **The world's description, a status and its news are encoded and compressed once.** A group's change of leader is news of its 20 regions, and the run had 120 a second.
  The regions that a page names follow as further blocks of the same gzip stream. Views and densities are compressed within their turns.

## Figures

From `lab.readers.whole --parts pages`, with 500 pages for 20 s on a gateway that was given too few cores. The loading time was cut to 20 s.
Each row is one run on a busy machine. Both gateways are from before densities kept their sums, and the changes were not timed apart. Waits are the median and the p99, in ms.

| regions, entities, cores | | views | densities | statuses | shapes | views answered | stale | refused |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1,024, 3 million, 2 | before | 788, 1,250 | 416, 713 | 998, 1,564 | 281, 690 | 10,152 | 2,914 | 0 |
| | after | 291, 677 | 62, 177 | 6, 199 | 7, 312 | 23,457 | 167 | 0 |
| 400, 5 million, 2 | before | 11,143, 14,963 | 8,352, 11,811 | 2,037, 6,007 | 152, 4,748 | 729 | 459 | 397 |
| | after | 554, 10,721 | 117, 457 | 218, 882 | 38, 559 | 4,713 | 4,417 | **510** |
| 400, 5 million, 3 | after | 409, 10,589 | 46, 186 | 13, 383 | 12, 495 | 5,796 | 1,208 | **505** |
| | after, with 75 s to load | **9,675, 11,301** | 38, 115 | 128, 636 | 9, 536 | 806 | 795 | 170 |
| | after, with eight turns for whole views | 7,181, 13,789 | 120, 670 | 1,195, 3,599 | 40, 804 | 1,156 | 845 | 418 |

The third row is the collapse of the full size. In that world the mirror alone needs about 1.7 of the two cores, *est.* So even afterwards it is behind, nearly every view says so, and over half of the pages still wait among the whole views.
In those two runs 15 and 21 of the 26 pages that are checked against snapshots could not be, and on three cores 13 to 15. No page that was checked was wrong.

The last row stands in for the commit "Give whole views as many turns as changes", which was reverted. That gateway started on 16 cores and was then confined to three, so it had more of every thread, and it got only 2.5 cores.
I guessed that regions were still loading, and that each which came sent its pages back among the whole views, where they lost their other tiles. So a page now stays among the changes if it holds half of its tiles. **That last rule has not been timed.**

**Views still collapse on a gateway that is short of CPU.** With longer to load, all of them were slow, so that guess is not the whole cause. The other routes stayed quick.
Probably changes cost in proportion to the time that they span, so a longer wait saves no work, and views that have moved on share no tiles. No profile was taken.

## What stands in the way

- **The mirror is most of the cost.** Pages that look all over the world make it follow a third of the 40 million, which is about 4.5 cores by [the earlier figure](tiles.md). Less takes servers that send tiles, or two gateways.
- **A status still asks every server twice a second,** once for all pages, and waits up to a second for the slowest. It is promised to be at most half a second old.
- **Pages that show a slow region share one roll call,** which lasts up to a second if any of their regions is silent.
- **Densities of different boxes share their sums, but not their JSON.**

## Tests that changed

The survey's test of news now joins the two parts of an answer, and also names a region twice and one that does not exist. Two tests of the surveyor follow its fields' new names. Their assertions are the same.

## What the profile showed

The changes above left a view at 7.6 s. A second run at full size, of 120 s with no fault, was profiled. A view took 6.2 s, a page got one every 7 s, and 97% of them were stale.

**What the pages need.** The 400 that show entities cover about 1,350 regions with 13 million entities, which change about a million times a second, *est.* The gateway took in 18 MB/s for that.
Its lanes had 0.9 cores and its mirror 1.2. About three cores drew whole views and samples. The host, its network and the imitated pages left the gateway 5.2 of the 8.

| cause | how we knew | change |
| --- | --- | --- |
| The lanes were starved, so the mirror was over half a second late. | 25 threads were ready, and each lane had 22% of a core, which is just its equal share. | Drawing has threads of its own at nice +5, and half as many turns. |
| A page that waited lost its changes. | A region keeps about 5 s of them. Whole tables and their compression led the profile. | A request has a bookmark in each region from when it comes, within the leeway that late watches have. |
| Every page waited for the slowest of all regions. | From the code: a region that once took 200 ms sent its pages to a roll call that any other could hold for a second. | Each set of regions has its own answer. The servers are still asked once a frame. |
| A screen was sampled again for each region that loaded. | From the code. | Only for the last, or when its count has grown by up to a quarter. |
| A tile fetched both entities of every change in its region, and then each again for every column. | The profile. | A change has two boxes of four bytes, and a tile copies what it sends. |
| Each answer's deflater was new pages from the system. | The kernel had a third of the serving threads' time. | Each thread keeps one. |
| Each event walked a B-tree. | 30% of the mirror's time. | A hash table, whose entries are fetched side by side. |
| A count fetched every entity on the screen. | The profile under overload. | Those whose boxes are inside are only counted. |

**Wrong guesses.** I expected the roll calls to fill the client's main thread, which had a tenth of a core. I also suspected that they waited behind downloads at the servers, but a download holds them for only 50 ms.

**The price of a tick for each set of regions** is that pages of different sets share no tiles. Few did: a town's screen seldom holds a whole region, and each district has its own sample. That was reasoned and not counted.

From `lab.readers.whole --share 0.25 --parts pages`, with 15 to 20 s to load, and timed for 12 or 15 s. Each row is one run on a busy machine, and the changes were not timed apart.

| pages, cores | | cores used | of them serving and drawing | view, ms | stale | refused |
| --- | --- | --- | --- | --- | --- | --- |
| 125, 4 | before | 1.83, and 1.42 in two runs on 8 cores | 1.10, and 0.84 | 135, 333 | 0 | 0 |
| | without the nice threads, the hash table and the count | 1.30 | 0.65 | 93, 353 | 0 | 0 |
| 250, 2 | before | 1.99 | 1.60 | 3,324, 6,970 | 603 of 703, and 316 lacked a region | 0 |
| | after | 1.98 | 1.32 | **9,390, 10,850** | 41 of 234, and 79 lacked a region | 72 |
| 350, 2 | without the count | 1.99 | 1.31 | **7,388, 10,967** | 0 | 75 |

With 60 s to load, the old gateway shows the collapse of the full size, and the new one recovers:

| 250 pages, 2 cores | view, ms | views answered | stale | refused | pages checked | status, ms | peak MB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before | 10,302, 14,214 | 174 | 174 | 113 | 0 of 13 | 51, 637 | 1,657 |
| after | 1,312, 2,583 | 2,157 | 0 | 0 | 13 of 13 | 2, 29 | 1,280 |

**An overloaded gateway is still slow while many pages open.** The first table's runs on two cores have two or three times the pages for each core that we aim at, and their pages were still getting their first whole views, at about 70 ms each.
The mirror now keeps up, and the other routes take under 100 ms. But views get only what is left, so fewer are answered than before, some are refused, and 8 of 13 and 3 of 18 pages could not be checked, against 9 of 13.
A view that has waited still lacks the regions that loaded meanwhile, so its page may queue a second time. And a page's samples and changes cost the same for each second that it is open, however seldom it asks.
Less takes a sample that is kept up by its changes, or smaller samples under load.

**Two more things are left.** A survey waits up to a second for the slowest of 800 servers, and the next begins only then. And those who cross into a stale region are listed afresh in each view, which costs more the later it is.

**The check of pages** asked for its snapshots after the run, and needed a view that was not stale, which 22 of 26 pages never had. It now asks during the run. Places are compared as before.
A sample had to be within 5% of the limit. It may now also follow its crowd's change since one of the counts of the last 35 s, as the product's rule has it. In a steady crowd that is the same bound.

## Checked from outside

24 imitated pages, which asked every 0.25 to 12 s, were compared with another gateway's snapshots of their ticks. Some panned, and some had samples or a filter by kind. There were 900 wanderers on 8 regions, and riders came and went.
A group was frozen and later killed, the gateway was frozen and then starved, and the clock was paused. In two runs, 2,392 views were right in every region that they did not call stale, and 360 of those were beside a stale one.
Four times a page had one too many, on a border, which the pages' own check allows. For a page that panned, only what it lacked or misplaced was checked.
