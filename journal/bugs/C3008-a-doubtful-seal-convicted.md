# C3008. Evidence convicted a server for a vote that it had marked as doubtful

**State:** fixed

**Found by.** A tester of lying servers, by reading.

**How it showed.** A server whose disk may be old can vote twice in one step, and says so in its seal. Its mates draw no conclusion from that, but a liar could send them the two votes as evidence, and they would convict it.

**Cause.** The vote set and `Evidence::verify` each had their own rule. The vote set also excused two proposals with a doubtful seal, which no honest server makes.

**Fix.** Both use `Evidence::is_equivocation`. A fork names no seat whose seal is doubtful, either.

**Cost.** A liar that marks its prevotes and precommits as doubtful is still not convicted for signing two. Those count only among 2f+2, and nothing tells it from an honest server after a power cut.

**Tests.** `a_doubtful_seal_proves_no_lie_unless_it_is_on_a_proposal` and `a_fork_convicts_no_seat_whose_seal_on_either_side_is_doubtful`.
