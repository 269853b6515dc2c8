# K89. The simulator never ran with the default counter or history budget

**State:** fixed

**Found by.** A reader of the journal.

**How it showed.** Every simulated server had a second store and no budget. So no storm met the rule for doubtful disks, except beside a rollback.

**Fix.** Any seed plus 10^19 has the defaults, and each power cut there loses the counter. If another fault remains 3 s after the healing, operators vouch for the whole disks that are still doubtful, because of
[O30](O30-an-old-disk-in-a-power-cut-of-all.md) and [K40](K40-a-power-cut-with-a-dead-mate.md). Otherwise the world must recover unaided.

**Left.** The witness still never loses a counter beside a liar.

**Test.** `servers_with_the_default_settings_outlast_storms`.
