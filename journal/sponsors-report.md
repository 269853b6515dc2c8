# The report for sponsors

## The problem

After the Lithgow trial there was nothing to hand over. In an export of events, an engine's offer and its drive were both `applied`, with no detail, and the arrivals at each shelter took a script.

## Orders in words

Blocks hold what a command did, and not the command. The options were:

| option | verdict |
| --- | --- |
| Record the commands too | It changes what servers serve, and does nothing for old recordings. |
| The export's events | They have an entity only as it is afterwards, so an offer, a recall and a new label look alike. |
| A gateway's log | It has only named people's orders, of one agency. |
| **The audit's own effects** | Chosen. The replay already pairs each answer with its entity before and after, in every format. |

So a rejected order has only its reason, unless a log has its words. An order that changed nothing reads "Leave it as it is". The pieces of a large drawing are commands to the audit, and are no orders here, so the audit's total is higher by those.
A spawn with a key travels in a bulletin, as a simulator's births do, and is listed only if a log has it.

## Millions of commands

Nothing marks a simulator, and it may share a gateway's client with the dispatchers. Keeping the first 10,000 orders would lose the director's last. So orders are sorted into series by agency, client, person, action, and the entity's kind, type and priority.
Beyond 10,000 the longest series lose their words and keep their count, and any of over 200 is folded away on the page. A dispatcher with a shared token who drives the very sort of entity that a simulator drives through the same gateway is still folded with it. A named person never is.

## Counts

It counts who is inside at up to about 240 round times, with the gateway's geometry. A running total of entries would need every entity at every tick. So a shelter's arrivals are those inside and those who have been removed there, by its outline at most 16 ticks later.
The page is made by Maud, which escapes all text. A plot is one SVG polyline whose points are the ticks and counts themselves, so it needs no script or plotting library, and a test reads the figures back from the page.

## A test from outside

- A shelter showed nobody if its simulator removed people on arrival, as SUMO does. A zone that was redrawn off its 68 people, or still had a car, was called empty. A right-to-left override in a name turned the rest of its line backwards. All are mended.
- A forked drill gave a page with the failed audit and its culprits. The 20 stored recordings, with branches, amendments, pauses and speeds, gave the audit's number of orders. An export has more rows, since it also has bulletins and replayed copies.
- With real SUMO, a shelter's 6 people and 30 cars equalled the export's removals that Shapely finds in it.
- Variants of an order log: a last line with no end is left out silently, as an order that was never issued.
- A growing recording and shares joined by `--with` are read. A lone share, a damaged part, a recording with no tick, and a path that exists or cannot be written are refused.

## Figures

A release build without LTO, on four cores of a busy machine, three runs each, alternating with the audit on the large one.

| recording | `baton report` | `baton audit` | memory | the file |
| --- | --- | --- | --- | --- |
| 401 entities, 19 orders, 3 shapes, 85 s | 0.29 to 0.33 s | | 24 MB | 11 KB |
| 200,010 entities, 2,000,011 orders, Lithgow's 82 zones, 288 s (83 MB) | 10.2 to 10.5 s | 3.2 to 3.8 s | 112 MB | 102 KB |

The large one listed its ten engines' spawns among two million turns that came through the same gateway. It reads a recording twice, once for the audit. One pass would save about a third, and would tie the auditor to the report.
