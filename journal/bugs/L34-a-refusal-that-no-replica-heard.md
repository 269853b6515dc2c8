# L34. A replica waited for chunks that its mates had refused

**State:** fixed

**Found by.** The simulator.

**How it showed.** In seed 1000074004038 a replica on a small link was still downloading a checkpoint when its mates deleted it. Each said so within 10 ms.
But the replica asked one every two seconds, and took five to turn to a newer checkpoint, while its link had room.

**Cause.** `NoCheckpoint` was made for a server that fills in its history ([S16](S16-giving-up-on-a-gap.md)), and the server kept it for that alone. So a replica took each refusal for silence.
It gives a silent mate ever longer, since the chunk may be on its way over a slow link.

**Fix.** The replica is given the message too. It asks the next mate at once, and looks for another checkpoint as soon as all but f have refused. A liar can refuse only for itself.

**Cost.** None.

**Tests.** `a_mate_that_says_that_it_lacks_the_checkpoint_is_not_waited_for`. The seed passes now, and so does 1000070018001.

**Attacked.** By reading, and with the tests of slow disks and unwritten checkpoints. A mate that is still writing a checkpoint does not refuse it, one that has refused is asked again after its back-off, and a refusal counts only from a mate that was asked.
