# Saying that a group has stopped

**The problem.** A liar wedged every region of a world. No server logged a warning, and `baton status` exited with 0, because it
asked only whether a quorum of replicas answered and stood as voting. They all did.

**What counts as a stall.** Lag does not: a world that is making up an outage is hours behind and healthy. A replica is stalled
when a tick has been due for 3 s by its group's clock and it has committed nothing in that time. A client could compare two
surveys instead, but would have to wait between them, and could not tell why. Only the replica has the ballot that shows why.

**Whose word to take.** The other figures in a status are believed when f+1 replicas give them. That rule is wrong here.

| a region is stalled if | hidden by f liars | faked by f liars |
| --- | --- | --- |
| any replica says so | no | yes |
| f+1 say so | no | yes, with one honest replica that is cut off or catching up |
| 2f+1 say so | yes, with one honest server down | no |
| **f+1 say so, and at most f deny it** | no | no, if the honest servers answer |

The tests in `commands/status/tests.rs` try the last rule at f = 1, 2 and 3, with up to f honest servers down or cut off.

**The alert** carries the reasons in an annotation. As labels they would end it and start another whenever a round failed differently.
