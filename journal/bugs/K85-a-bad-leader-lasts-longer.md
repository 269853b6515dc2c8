# K85. A slow or censoring leader lasts two to six blocks longer than in format 8

**State:** open

**Found by.** A reader who compared the fault tests with those of `89dbdb8d`.

**How it showed.** A leader that is always a little late goes after seven blocks, where it took three. A censor lasts four ticks, where it lasted two.
A replica that is elected just after its restart forgoes its first round. The tests had been changed to expect this.

**Cause.** With [accounts](../accounts.md), a leader is asked to hand over before it is refused.

**Fix.** None has been tried. Refusing at once is the rule that accounts replaced, since it failed honest leaders' rounds.

**Tests.** Six [restored tests](../restored-tests.md) are expected to fail, with `known issue K85`.
