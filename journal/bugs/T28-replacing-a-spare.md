# T28. Replacing a spare did not retire its key

**State:** fixed

**Found by.** A second reader, from the code.

**How it showed.** `baton amend draft replace` of a server with no seat only added another. The old key stayed good, and could still be given seats, though the command is offered as the way to rotate a key.

**Cause.** A key is retired when its server loses its last seat, and a spare has none to lose.

**Fix.** The draft is refused, with what to do instead.

**Cost.** There is still no way to retire a spare's key. It has no vote until the agencies sign an amendment that gives it a seat.

**Tests.** That of [K31](K31-a-spares-key-cannot-be-retired.md), which has since made a way.

**Attacked.** On real processes the draft is refused, also when the spare is named beside a server that has seats.
