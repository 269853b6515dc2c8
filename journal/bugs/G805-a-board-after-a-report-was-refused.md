# G805. A `board` straight after a report was refused

**State:** fixed

**Found by.** A tester of the whole system, with a checker of what clients sent and were told.

**How it showed.** A bus was reported beside a person, some regions away. The next command, to board it, was `impossible`.

**Cause.** A report is answered before handoffs have taken its entity there.

**Fix.** A region puts off the `Board` of a person who is still on the way. It cannot know of a vehicle that is. So the client dates a `Board` 20 ticks after its own report of the vehicle beyond a border.

**Cost.** That wait. A vehicle that takes longer, as at a closed border, is truly not there, and the command is refused.

**Tests.** `a_person_boards_straight_after_either_has_been_reported_beside_the_other`.
