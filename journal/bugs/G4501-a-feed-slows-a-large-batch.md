# G4501. A feed of the same keys makes a large batch eight times as slow

**State:** open

**Found by.** A tester of the order of writes, which caused it.

**How it showed.** 40,000 drives took 26 and 31 s beside a feed of their keys, and 3.6 s with no feed. At `91fc6f47` they took 3.3 s. It was not timed again after G4301 to G4304 were fixed.

**Cause.** By reading, each drive is overtaken twice before it has its entity's turn, and each time waits until its caller has been heard from.

**Fix.** Not tried.

**Tests.** None yet.
