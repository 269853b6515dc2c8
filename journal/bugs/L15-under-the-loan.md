# L15. A leader that holds up every block a little is never charged

**State:** open

**How it showed.** At f = 2 one agency led, and another gave it a short command in every tick. The leader answered each request for it after 200 ms, and still led after 30 s, 15 ticks behind.
With 260 ms it was 19 ticks behind, and with 350 ms it was replaced. At f = 1, with its own commands, it was replaced at every delay from 40 ms.

**Cause.** Since [L14](L14-loan-deposed-honest.md) the loan is charged only for what a wait exceeds the allowance and the time after which a replica asks again. What is left of such a wait is repaid as fast.

**Fix.** None has been tried. To charge more brings back L14. Like [L2](L2-one-mate-waiting.md), it needs one rule over a leader's whole delay.

**Cost.** None.

**Tests.** Expected to fail: `a_leader_cannot_hold_up_every_block_a_little_with_an_accomplices_commands`.
