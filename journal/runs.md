# Runs: old blocks under one certificate

## The problem

A new gateway loads each region from its newest checkpoint, which is about 700 blocks back. It read those by subscription, and checked a certificate for each.
Siblings' checkpoints are at different ticks, so they seldom shared a check. An old block cost 60 to 80 µs and 1.1 KB, and 1,024 almost empty regions had not loaded after two minutes.

## The design

`Request::Run` asks for up to 64 blocks, or 256 KiB of packed events. Only the last has a certificate, and each header names its parent by hash. The server sends the events as it has stored them.
It is a question like that for a chunk: it goes last among a client's questions, travels behind live blocks, and is paid for from the agency's share for downloads.

A run is only a short cut. If no replica gives one, or the reader is within ten ticks of the present, the gateway subscribes from where it has got. So trimmed history, stalls and changed rosters are still the feed's alone.
A run whose certificate is a changed roster's is not taken. Each must join the one before by hash, and so must the subscription.

A session has 16 requests open, and asks the replica whose last run was quickest for its queue. One that is late, short or refused counts as slow. Recorders subscribe as before, so they keep every certificate.

## Options

- **Runs inside a subscription.** Readers of one region share a feed, and commands' receipts, recorders and proofs of forks need each certificate. Every rule of the feed would have had a second case.
- **Siblings in step,** so that they share each check. That needs their checkpoints at one tick, and still costs a check for each tick. With runs the signatures are under 2% of a load, so it was not built.
- **A few groups at a time** needed no new rule. A session downloads eight checkpoints at once, and a region's runs begin when its checkpoint has come.
- **Longer runs** save nothing that shows, and a server reads a run on the thread that votes.

## Figures

The world of `lab.readers.whole`, on twelve servers, after it had run for over a minute. A new gateway on eight cores was asked for every aircraft, which loads every region, and the count was checked.
Each figure is one run on a busy machine. The new gateway also has lanes, so the gain is of both together. Siblings did not yet begin their downloads at different servers.

| regions; entities | gateway | seconds | CPU-s | MB in | peak MB |
| --- | --- | --- | --- | --- | --- |
| 256; 2.5 million | one thread, no runs | 25.3 | 42 | 570 | 1,419 |
| | lanes and runs | 6.4, 6.3 | 12, 13 | 385 | 1,212 |
| | the same, with every entity sent to Python | 11.4 | 19 | 400 | 1,233 |
| 1,024; 10 million | lanes and runs | 19.4 | 84 | 1,580 | 5,321 |
| | the same, with every entity sent to Python | 45.7 | 173 | 1,920 | 5,731 |

**The limit is now the servers' share for downloads,** which is 10 MB/s for each server and agency. Twelve servers give 120 MB/s, or 13 s for this load, and it got 82. A larger world has more servers.
The gateway's largest costs are looking up entities in the mirror's tree, at 14%, and filing them in its index, at 8%. Sending ten million rows to Python takes longer than loading them, and was not worked on.

**On a slow link.** A new gateway loaded 16 regions, 30 s old, through 230 KB/s in all. These are single runs, against the start of this format.
With 12,000 entities it was live after 16 s, and then took 48 KB/s. The older one kept the link full, and was still behind after 43 s. With 60,000, neither was live after 72 s.

## Tests that changed

The simulator's roaming client asks for a run whenever it asks for a checkpoint. A new judge requires that all clients are given the same events for a tick, and misleaders falsify runs.
