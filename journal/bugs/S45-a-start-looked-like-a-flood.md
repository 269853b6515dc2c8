# S45. A server took its first few connections for a flood

**State:** fixed

**Found by.** Not recorded.

**How it showed.** Servers without privileges were killed and started again, with no attack. Their logs said twelve times that a flood of connections may keep members out.
Where the kernel allows the filter, it was switched on instead, for no reason.

**Cause.** What a payer has saved up was counted from the moment at which it was last out of debt, and no moment is earlier than the process's start. So for a third of a second the listener's share seemed used up,
just when all the server's peers dial it.

**Fix.** The balance is the burst less what has yet to be refilled (`transport/src/rate_limit.rs`).

**Cost.** None.

**Tests.** `a_payer_has_its_whole_burst_just_after_the_start`.

**Attacked.** A second reader compared the balance with a plain bucket under 10,000 random charges from the first microsecond on, and they agree (`a_payers_balance_is_that_of_a_bucket_that_began_full`).
Both tests fail without the fix.
