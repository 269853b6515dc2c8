# One click for a change that takes f+1 agencies

## The problem

A schedule needs f+1 signatures, and a director wants a pause button. Passing a file takes minutes. So other agencies' gateways may sign for them, and the draft has to reach those gateways within its two seconds.

## How a draft travels

| option | why not |
| --- | --- |
| The director's gateway calls the others | gateways listen on loopback by default. Each agency would have to open a port, and exchange certificates and tokens with the director |
| Servers push drafts to every client that listens | one agency's request would cost a server a frame for each listener, all charged to somebody else |
| **Servers keep one draft for each agency, and gateways ask their own servers for them** | chosen. It costs a countersigning gateway five small requests a second, inside its own site, and adds up to 200 ms for each of one or two rounds |

Only the last was built. It needs no new configuration, it works while nothing commits, and `baton clock` gets it too.

## How it could be abused

| who | tries | what stops it |
| --- | --- | --- |
| the director | to have the highest number signed, so that the clock can never change again | only the next number is signed |
| the director | to collect complete schedules, and release one later | the countersigner submits it at once. A second with the same number is stale |
| the director | to push the exercise's early spans out of the schedule, and with them their wall times | one new span at a time, and one signature a second. It would take 17 minutes, in every gateway's log |
| the director | to make servers sync schedules without end | the same one a second |
| the director | to agree now to catch up on outages yet to come | a catch-up must be dated within 10 s |
| the director | to pause for good, or to run at 10x | **nothing**, while it is countersigned: that is the power lent. Withdrawing it needs no tick, and any f+1 can then overrule it |
| another agency | to replay a draft that the director signed and gave up | a draft counts only from the director's own place, on the countersigner's own servers, for two seconds |
| another agency | to crowd out the director's draft | each has its own place, of bounded size |

The design also wanted a countersigned change to start soon. We dropped that: the end of the day should be agreed hours ahead, and a director who can pause at any moment gains nothing by planning it.

## What else a clock broke in the gateway

All of these were found by reading, and each now has a test.

- Its pictures never went back. After an outage the clock does, so the map and every watch would have shown all regions as stale until the missed hours had passed again. They now begin again.
- A watch that merges ticks would have stopped up to 200 ticks short of a pause.
- Lag was in exercise time, so at 10x a region 100 ms behind counted as lagging. And a paused region never lags, so it looked well with no quorum.
- Cursor-on-Target markers would have expired ten seconds into a pause.
- A command that a pause overtook would have held its caller all night, because patience was counted in ticks.
