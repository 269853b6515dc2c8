# The order of TAK events

The rule was patched three times ([B708](bugs/B708-an-older-packet-won.md), B733, and then for events that were held up), and testers broke it each time.

## No rule is always right

**Claim.** No bridge has, in every history, the last deed in force once all events have come. It rests on four assumptions:

1. A bridge knows only the bytes that its server sends, the times at which they come, and the world.
2. A phone's clock may be slow, and a phone's link to the server may hold events up, by the same amount.
3. A sender need send nothing but its deeds, and need answer nothing. pytak's need not.
4. The server adds nothing that tells when an event left its phone. A stamp of its coming to the server tells no more than the bridge knows.

**Proof.** Phone 1 has a right clock and a quick link, and at 100 s moves a marker that was placed long before. Phone 2 sends one event for it, which is stamped *s* < 100 and comes at *c* > 100.

| history | phone 2's clock | its link | its deed is at | the last deed is |
| --- | --- | --- | --- | --- |
| A | slow by *c* − *s* | quick | *c* | phone 2's |
| B | right | holds it for *c* − *s* | *s* | phone 1's |

By 2 both can happen. By 3 and 4 the bridge gets the same bytes at the same times in both, whatever it sends. By 1 it does the same in both, and so is wrong in one.
That holds for every *s* and *c*, and for a move as for a deletion. So a rule can only choose, for each pair, the history in which it is wrong:

| event | *s*, *c* | the rule is wrong in | |
| --- | --- | --- | --- |
| a deletion | any, such as 99, 106 | B | [B744](bugs/B744-a-held-up-deletion-wins.md) |
| a move | 99, 129 | A | [B800](bugs/B800-a-slow-clock-looks-like-a-slow-link.md) |
| a move | 70, 101 | B | B800 |
| a machine's report | 73, 103 | A | B800 |

A greeting's age is the same case: an event that is stamped 10 s ago has waited for 10 s, or is new and from a slow phone.

**A second reader** tried to refute it, and it holds. It first had phone 1 *place* the marker, so that in B phone 2 moved one that did not exist yet. Each row of the table agrees with `is_one_clock`.
An event's `start` and `stale` shift with its `time`, and it names no event that its sender had seen, so neither tells A from B. Nor does a question to the phone, by 3.
In the last row one machine sends both events, so B needs two links of that machine, as when it has dialled again. One link keeps its order.

**What it does not show.** It does not show that this rule is wrong least often. A phone that names itself in its markers, and often reports its own place, breaks assumption 3: a short stall then shows as a change in its delay.
A delay that is constant still looks like a slow clock.

## The rule

This was the rule of format 10. [The present one](tak-memory.md) never drops a move of a marker, and gives a greeting no age.

Events count in the order of their coming. One is late only if it has been heard before, or if the clock of the event in force stamped it earlier.
Whether it was that clock is one guess, in one function, by what the two events do:

| in force | then | one clock, if | why |
| --- | --- | --- | --- |
| a machine's report | another | the stamps or the arrivals are within 5 s | One machine sends both. Its clock may be set back, which then costs 5 s |
| a position | a removal | never | The manual promises that a deletion counts whatever its `time` |
| anything | an event that went stale on its way | always | A slow phone did not mean to remove the thing |
| any other | pair | the stamps are within 5 s | Any phone may move a marker. It is the rule of `066d6f8d` |

The testers' cases need that many rows. Stamped 30 s earlier and straight after the last, a crew's report must lose and a fire's move must win.
A fifth row took a deletion that was 3 to 15 s behind for one that was held up. It lost a slow phone's ([B820](bugs/B820-a-slow-phones-deletion-was-lost.md)), and is gone.

**Age** is apart from order. Only a thing's first event on a link, within 5 s of its making, can have waited at the server. It is dated by its stamp, less the error of its clock. A clock counts as slow only once two events in a row have come as far apart as they are stamped.

| weighed, and not built | why not |
| --- | --- |
| The newest stamp wins. | It loses every move and deletion of a slow phone (B733). |
| The last to come wins. | B708. |
| Date each event by its stamp if that is recent, and else by its coming. | Two events of one wrong clock are then never put in order. |
| Learn the phones' clocks from their own positions, and match a marker's delay to one. | It is the only further evidence that there is, and would narrow [B800](bugs/B800-a-slow-clock-looks-like-a-slow-link.md). But a stalled link delays its phone's positions too, and among many feeds every delay matches some clock. |

**Against `066d6f8d`,** one thing is lost that it took: a machine's reports for 5 s after its clock is set back.

**Checks.** `order/events/tests.rs` generates 8,000 histories of wrong clocks, delays, greetings and restarts, in four families that leave out the ambiguous pairs, and judges them by the true order of the deeds.
They found one fault in the first draft: a deletion that was held up replaced a newer deletion, after which a move from between the two would have won.
