# C800. `trust-disk` hid a disk that was old by exactly one flush

**State:** fixed

**Found by.** A reader of the fix of [R718](R718-upgrade-hides-old-disk.md).

**How it showed.** In a test of the store. A disk lacked its last flush, as when that has rotted, and its operator said `--moved`. The counter then called it whole, though it promises to overrule that word.

**Cause.** The command's own flush took the next number, which was the lost one's. A mate's stamp with that number was explained in the same way.

**Fix.** Every flush by an operator's command is numbered as a start's first is, and so leaves out the numbers that may be lost. `baton upgrade` had the same fault where a disk's numbers were ahead of its clock.

**Tests.** `an_operators_word_does_not_hide_a_disk_that_is_old_by_a_few_flushes`, and in the model `no_operators_word_or_rename_hides_an_old_disk_from_its_counter`.
