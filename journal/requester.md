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

## Not done

`Want`, the rebroadcast of votes, and the client's older blocks, offers and searches still have their own rules for repeats. No run has measured the requester by itself.
