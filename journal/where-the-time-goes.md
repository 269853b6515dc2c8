# Where the time goes at full size

## The question

On one machine, previews, bets and one-block terms took the p99 handoff from 95 ms to 25, but [cost a sixth more CPU](handoff-figures.md), and a stampede on 12 cores still waits for seconds.
One machine cannot say what is left of that gain among 800 servers on uneven machines, nor which of these holds the last hundredth up: servers' CPU, packets, links, slow hosts or the clients.
The smallest cluster that answers it is the one that gave format 10's figures: 36 machines of 8 cores for the servers, 20 of 5 for the drivers, and one of 8 for the judge.

## A second question

In the first runs the slowest machines sent a sixth as much as the others, and their servers caught up at a fifth of real time with CPU to spare. That points at the pacer, which takes any delay for a queue.
One machine has no uneven hosts, so only the same cluster can show what delays they cause, and whether the same build is quicker with its pacer blind to them.
