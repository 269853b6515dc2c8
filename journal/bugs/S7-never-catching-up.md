# S7. At a high speed, a server that was cut off never caught up

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** A server of 48 regions was cut off for a second at the speed 10. Its lag then grew for ever, while its status
said `voting`.

**Cause.** Its mates' share for history paid for fewer blocks than the groups made. They served the regions in turn, so none got
level and stopped asking.

**Fix.** Three answers in four go to the lowest region that asks, and the fourth to the oldest request, so none starves. The order
is kept for each asking server, so a liar can reorder only its own requests. A replica that is 2 s behind by its group's clock now
also makes `baton status` exit with 3.

**Cost.** High regions catch up after low ones. No share has changed.

**Tests.** `a_server_of_many_regions_gains_on_them_at_the_highest_speed`,
`one_replica_that_cannot_be_counted_on_is_named_and_makes_the_exit_code_3`.

**Attacked.** By reading only: the order is kept for each asking server, and nothing was found.
