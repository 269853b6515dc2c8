# K86. The witness vouched for disks, and so passed a halt

**State:** fixed

**Found by.** A reader who compared the fault tests with those of `89dbdb8d`.

**How it showed.** `old_disk_in_a_power_cut` met [O30](O30-an-old-disk-in-a-power-cut-of-all.md), ran `trust-disk --moved`, and said that promise 30 held.

**Cause.** The round was changed when it failed, and the product was not.

**Fix.** The round complains whenever `baton status` names servers to vouch for. It still vouches, so that the other promises are checked.

**Cost.** A run that meets O30 breaks promise 30, and says `known issue O30`.

**Test.** That round.
