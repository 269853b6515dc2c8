# K93. The outside checks excused too much, and left faults out

**State:** open, in the outside checks alone

**Found by.** Readers of their runs, and a tester whose own checker found what the witness had passed.

**How it showed.** The witness never met G700, and could not have seen G732 or G733. Any cut link excused every client's unknown outcomes.

**Fix.** It now stalls a gateway's links to single groups (`stalls.py`). A refused report, removal or spawn must have no effect, a report applies once,
an answer counts each row once, and a spawn gets no entity that was gone. A cut of clients' links excuses only those clients.

**What is left.** The stalls have not been seen to find G700: six rounds against `066d6f8d` held, in two runs of seed 100005.
A cut between servers still excuses every client. The outsider excuses a liar's lead after a failed lap, as in O71.
No outside check covers promises 62 and 65, colluders, small links or failing syncs.

**Tests.** Six doctorings, from `apply_a_refused_report` on. The check that a report applies once has none of its own.
