# L14. One agency could use up an honest leader's loan

**State:** fixed

**Found by.** Not recorded.

**How it showed.** An agency gave long lists to a leader alone, whose link carried 2 or 4 MB/s. The leader was replaced, most quickly if the agency's server voted for no block.
That happened in 27 of 36 such runs at f = 1 to 3.

**Cause.** [The loan](L3-excuses-add-up.md) is repaid at a quarter of the time, and long lists were meant to take a fifth. But a height was charged twice, for its inputs and for its votes.
Mates also counted more of each wait than the leader did when it made the lists rest. And each of f agencies had its own fifth.

**Fix.** A height is charged only its longest delay, and only what the leader counts too. Long lists rest f times as long. No leader then fell in 24 runs of a minute.

**Cost.** At f = 2, an agency whose long list has held a block up waits eight times as long with the next, not four. A liar's first 0.18 s at each height, at a round trip of 30 ms, are not charged to the loan.

**Tests.** `long_lists_that_only_an_honest_leader_was_given_do_not_use_up_its_loan`.

The loan has since been put on [one rule](L3-excuses-add-up.md), with other figures.

**Attacked.** A leader that stays under the new threshold at every height kept the lead at f = 2 ([L15](L15-under-the-loan.md)). A mate that never got a block, with the others' votes up to 100 ms slow, deposed nobody in a minute. At 200 ms leaders fell, with or without the charge for votes.
