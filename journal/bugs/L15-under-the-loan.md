# L15. A leader that held up every block a little was never charged

**State:** fixed

**Found by.** A second reader, attacking the fix of [L14](L14-loan-deposed-honest.md).

**How it showed.** At f = 2 one agency led, and another gave it a short command in every tick. The leader answered each request for it after 200 ms, and still led after 30 s, 15 ticks behind.
With 260 ms it was 19 ticks behind, and with 350 ms it was replaced. At f = 1, with its own commands, it was replaced at every delay from 40 ms.

**Cause.** Since [L14](L14-loan-deposed-honest.md) the loan was charged only for what a wait exceeded the allowance and the time after which a replica asks again. What was left of such a wait was repaid as fast.

**Fix.** [The loan](L3-excuses-add-up.md) goes by the region's lag, in which such waits build up. L14 stays fixed, because an honest leader makes lists rest sooner and for longer.

**Cost.** That of L3.

**Tests.** `a_leader_cannot_hold_up_every_block_a_little_with_an_accomplices_commands`.

**Attacked.** Such waits did not build up while blocks were full: [C21](C21-ever-further-behind-with-full-blocks.md).
