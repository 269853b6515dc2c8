# G3800. New watches ended old ones

**State:** fixed

**Found by.** A tester of the fixes, on real processes under 1 GiB of address space.

**How it showed.** Of 209 like watches, each read promptly, no newcomer was refused, and 151 running ones ended as `exhausted`, the oldest among them.

**Cause.** It came with [the one budget](../one-budget.md). Every newcomer could take 48 MiB whatever the others held. A running watch gave its working memory back after each update, and was refused it for the next.

**Fix.** A newcomer can count on the 48 MiB only while those who run fit in the budget, with an eighth to spare. Otherwise it is refused, unless it is small.
Making every newcomer fit beside the other newcomers failed `test_watches_that_begin_at_once_are_not_let_in_on_memory_that_others_will_need`: they were let in, and then refused their first table.
A running watch keeps what its last update took, and up to a quarter more, so steady work asks for nothing.

**Cost.** Fewer watches are let in: 72 of 60,000 people each under 1 GiB, where there were 125 before the budget. The newest can still end at its second update.
Shares still have no age: when the budget is full, the watch that ends is the one that grows, which may be an old one.

**Test.** `new_watches_are_refused_and_those_that_run_go_on_though_less_is_then_free`.
