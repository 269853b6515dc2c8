# M118. A liar that gave blocks slowly was the only mate that was asked

**State:** fixed

**Found by.** Not recorded.

**How it showed.** In made-up time. A liar sent a server three false rumours of a later height, and the server was then cut off for five minutes. It took 31 s to catch up, though two honest mates had every block.
That time grows with the cut, so promise 30 was broken.

**Cause.** The rumours had it ask each mate in vain, which counts as a failure. A mate that has failed is not asked while another answers in time. The liar was asked first, and gave each 32 blocks just in time.

**Fix.** A replica that is more than 128 blocks behind forgets its mates' failures and speeds, so each gets a try and the fastest is kept. It does so again after each checkpoint that it downloads, and ever more rarely while it stays so far behind.

**Cost.** A mate that never answers wastes one more timeout on each of those tries.

**Tests.** `a_liar_that_gives_blocks_slowly_is_not_the_only_mate_that_is_asked`, which fails without the fix.

**Attacked.** One try was not enough: [M123](M123-honest-mates-got-one-try.md).
By reading, honest answers of over 1 MiB count as short, so a liar that gives 32 such blocks in time is still preferred. It must then carry more in each timeout than an honest answer holds.
