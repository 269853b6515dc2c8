# The work that did not land

After `066d6f8d` came shapes, counts, the map's orders, a package, metrics and a new manual, with some fixes. Its run of `.ci/run` [hung](bugs/T711-a-hung-test-held-the-whole-run.md), and it was refused.
Its commits are gone. Its files were recovered, and are the one commit `bb1209c0`, which is in the history and gives the product nothing. Other commits that its notes name, such as `083df497` and `a952620e`, do not exist here.

| what it has | what became of it |
| --- | --- |
| the features and the manual | left there until the known bugs are fixed. C620 and C622 are bugs of its shapes alone |
| fixes of L561 and O71 | taken |
| tests for the planted bugs that escaped, and a quicker `make planted` | taken, with [their account](planted.md) |
| the open bugs O80, O82 and O83 | taken, with O80's test |
| fixes of M501, O70 and of a pause that a liar can move (its C600) | **not yet taken.** They change headers, the council's agenda, the log and a server's answers, so they belong in one new format. C621 is what its fix of M501 leaves |
| a fix of one form of O31, and the end of the simulator's second gap (R70) | taken, once the same seeds had failed here and been traced to the same causes |
| fixes of O81 and of a lent entity's card on the map | made anew |
