# B3649. Four of the map's labels mislead

**State:** open

**Found by.** A tester of the map, in Chromium, at format 11.

**How it showed.** In the density a halted region is "loading" for as long as it is down. A dead server "leads 4 regions". A card shows `#north`, which the Tag box does not find. The demo's page said 6,221 handoffs where its terminal said 469.

**Cause.** Not traced.

**Proposed fix.** Call a halted region halted, name no dead leader, take a leading `#` in the box, and say what each count of handoffs covers.

**Tests.** `test_the_tag_box_finds_a_tag_as_the_card_shows_it` is expected to fail. No test shows the other three labels.
