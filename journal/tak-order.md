# The order of TAK events

The rule was patched three times ([B708](bugs/B708-an-older-packet-won.md), B733, and then for events that were held up), and testers broke it each time.

**No rule is always right.** An event names no sender. Phone 1 places a marker at 100 s. An event for it comes at 129 s, stamped 99 s.
Either phone 2 is 30 s slow and has just sent it, or its clock is right and its link held the event for 30 s. The bridge gets the same bytes at the same times, and the right answers are opposite.
Each patch had only moved the line between those two.

**The rule.** Events count in the order of their coming. One is late only if it has been heard before, or if the clock of the event in force stamped it earlier.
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
