# One requester, and a budget for hedging

## The problem

Downloads, catching up, the backfill and the borders each chose their next source, and when to repeat, in their own way. Read with a full link in mind, three of the ways fed the overload:

- A fetch of blocks that took longer than its timeout was thrown away when it came, and asked of the next mate, where it took as long.
- A border whose verdicts were merely slow was asked about at every retry, of f+1 servers, each of which answered with up to 8 MiB.
- A client whose blocks were late subscribed at f+1 replicas, and then at all, for as long as they stayed late.

## The choice

`Requester` is the part of `Download` that chose sources. A source has one request at a time, an overdue request lets the next be asked, a late answer still counts,
and a source that fails rests for twice as long each time. It needs no signal that a request has left, because requests travel with the votes.

It stores no deadlines, so the bug of seed 161 cannot be written any more. Its planted copy is gone, and its script stays.

A back-off can be abused. A liar's rumours make a replica ask its honest mates for what they do not have, until all of them are resting when there is a real need.
So a source that says that it has what we lack ends its own rest, and only its own.

A border's stream is asked for again only when it has a gap, or has stood still for a retry. An answer holds about half a megabyte, and the rest is asked for next.

Hedging has a budget for each region. Each block earns an eighth of its bytes, and a second copy costs all of them. A budget for the whole client was the other
way, but one stampede would then have used up every calm region's. What counts is the copies that were asked for, so a liar cannot use up the budget by sending more.
With none left, a silent replica is replaced after 400 ms, and a slow one when there is enough for a race.

In the client's tests, with every replica late by turns by up to 180 ms, the replicas sent 2,160 blocks in 1,200 ticks. That is more than an eighth extra, because each
new subscription is also sent the blocks that are still on their way from the old one, and the budget does not count those.

## A link that is slower than the timeout

The first requester fed an overload too, as 16 simulator seeds showed ([`bugs.md`](bugs.md#a-replica-on-a-small-link-never-caught-up)). Its timeout came from the votes' round trip, about 180 ms, and a megabyte takes
500 ms at 2 MB/s. In seed 7118710 a replica asked six mates in turn for the same blocks, each then took 3 s, and it gained about ten blocks in that time. It never backed off, since each vote of a mate's counted as an offer.

| tried | of the 16 seeds, recovered | why not more |
| --- | --- | --- |
| A late answer counts. Wait twice as long as the fastest recent answer took. | 7 | One short, quick answer undid the longer wait. |
| Wait twice as long as the (f+1)th slowest source took, which f liars cannot inflate. | 5 | Mates were asked for the next blocks before they had answered, so no answer was ever timed. |
| Also: a mate that owes an answer is asked for nothing else, and after f+1 copies the wait grows fourfold. **Chosen.** | 10 | The other six links were too small. |

In those six, 70 to 99% of the link went on first copies and on the attacker's own frames. Two regions with blocks of 62 KB need 2.5 MB/s, and seed 7142159 had 2.0. A replica keeps up there while it has the commands from their client,
whose frames the simulator does not put on the link, and never once it has to fetch them.

Later the fourfold wait was made to count late answers to any request, and not only copies of this one. With nine sources (seed 1000000007293), the useful part of the link rose from 53 to 72%.

Which seeds recover changes with every change to the servers, since all are near what their links can carry. The simulator's test of a link that is too small first had its line at two thirds, and counted liars' own links.
The old code then passed 8 of the 16, so the line was moved to three quarters, of an honest server's link.
An independent reader then had it narrowed again: it needs a liar, what liars send is not counted as load, and such a seed is not reported as passed.

The fourfold wait is not used at borders, where silence usually means that the source has nothing.

Not built: taking a small checkpoint in place of heavy blocks, and catching up one region at a time. Neither makes a link carry more than the blocks that keep coming.

## Not done

`Want`, the rebroadcast of votes, and the client's older blocks, offers and searches still have their own rules for repeats. So a replica that lacks a block with a polka still gets a copy from every mate.

## When a client leaves its replica, at `066d6f8d`

A client asks further replicas for a block that is late. Beyond a burst, it asks for second copies of at most an eighth of a region's bytes (`client/src/feed/hedge_budget.rs`).
It does so only while the stream is less than a second behind the clock, so no long backlog is sent twice. More than 250 ms behind, a further replica is first asked for one block.

What a server has sent cannot be called back, so a client asks for a backlog a *window* at a time (`Request::Window`). The window begins at 16 blocks, times the speed of a fast clock, and holds as many more as came in the last second,
up to 2,048. So it doubles with every one or two round trips until the link is full, and then queues on it for about a second. Servers that answer only after seconds get up to four (`client/src/feed/pace.rs`).

Readers of one client that are far behind its foremost in a region share a second subscription, in turns of 256 blocks, or more in a fast world. One that only trails the foremost gives way after 16 ticks. It follows the same rules, but never races.

Further behind, or with that budget used up, it asks the replicas only how far they are, ten times a second at most (`client/src/feed/inquiry.rs`). In a stall none is ahead, and in an overload the answers are as slow as the blocks.
It also asks twice a second while no block is due, as in a pause, since the group may have missed the pause or the client the resume.

| what the answers show | what the client does |
| --- | --- |
| f+1 replicas have each said three times that they are ahead, over at least 400 ms (2 s if blocks are long and slow), and the stream has neither got there nor read four times as fast as the clock | It leaves its replica for the next seat that is ahead. That one is asked for one block, and for the rest once this has come, so what was on its way is not asked for again. |
| its replica has gone past the next block | The same, at once. That is also how the f+1 witnesses of an outlived roster's blocks are found. |
| the next seat refuses | It goes on to the one after, and not back to the replica that it has left. |
| fewer than f+1 say that they are ahead, ten times in a row | It asks those as well, and keeps its replica. So a liar can have only itself asked for blocks. |
| more than f replicas have been left in 30 s, and so an honest one was too slow | Until a block is punctual, any gain on the group is enough, a replica gets 8 s, and there are no races. After each 1.2 s without gain another is asked for one block, and for the rest if that comes first. |
