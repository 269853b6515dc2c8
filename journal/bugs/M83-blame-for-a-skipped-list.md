# M83. A replica that had skipped blocks blamed the leader for a list that they held

**State:** fixed

**Found by.** The simulator.

**How it showed.** In seed 1000076000003, at `82b7887`, a replica caught up by a checkpoint while its fourth mate was down. It then called two honest leaders in turn censors, each for a hoarder's list from before that checkpoint.

**Cause.** A leader must leave out a list that an earlier block has held. A replica that begins from a checkpoint does not know those blocks, so to it the list was new.
Any mate could send it such a list, and with that mate silent its vote alone deposed the leader.

**Fix.** At first it forwarded a list that was dated no later than its checkpoint once, and blamed nobody for it. Now the checkpoint names those lists: see [A51](A51-a-leader-repeats-a-skipped-list.md).

**Cost.** That of A51.

**Tests.** `an_honest_leader_is_no_censor_for_a_list_that_was_in_a_block_which_a_mate_has_skipped`.

**Attacked.** With the first fix, a replica that came to lead within 100 ticks could be handed such a list, and lost the lead. That was A51. By reading, no list that is dated after the checkpoint can have been in a skipped block.
A second reader found the changed test as strict: it still demands that nobody is blamed, and fails if the checkpoint's lists are ignored.
