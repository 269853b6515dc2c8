# M3116. One agency's altered copy of a proposal blocks a relocation

**State:** fixed

**Found by.** A tester that played a lying server, on real processes.

**How it showed.** An agency left a copy of a proposal whose first step ended with `SignedFor`. It had the same id and was listed in the true one's place. Every honest signature of it was then false, and the region never moved.

**Cause.** A draft is known by its last step's hash. The review stripped `SignedFor` from a step, so two first steps led to the same second.

**Fix.** The review refuses a step that is not as it is signed, or whose hash the next step does not name.

**Tests.** `an_altered_copy_of_a_proposal_does_not_take_its_place`.
