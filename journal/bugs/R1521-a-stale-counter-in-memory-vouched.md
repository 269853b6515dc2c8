# R1521. A counter that a second store had left behind vouched for an old disk

**State:** fixed

**Found by.** Reading what an operator does who takes up a second store, and then goes back.

**How it showed.** In a test of the counter. A server was stopped, and run with a second store in another folder. With its old settings and its disk from before that run, it called the disk whole. It takes a restored snapshot, within one boot.

**Cause.** A run with a second store did not write the counter in memory, which still named the earlier run's last flush.

**Fix.** Every run writes it. So a store that is lost without a reboot no longer leaves a doubt either.

**What is left.** After a reboot, a `--counter` folder that was given up still vouches for the disk of its time. That is a counter which was put back with its disk.

**Tests.** `a_run_with_a_second_store_elsewhere_exposes_the_disk_as_the_run_before_left_it`, and a planted bug.
