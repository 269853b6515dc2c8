# R12. In an overload, copies filled a client's link

**State:** fixed in part

**How it showed.** The servers ran every 1.5 s, and the blocks took 40% of the client's link, on which they queued. After two minutes the stream was 13 s behind, and most of what had been sent was copies.

**Cause.** The replica that ended a stall was always subscribed to anew, though it might be sending the backlog already. It then sent that again.

**Fix.** A replica that owes the backlog keeps its subscription.
What is left: when blocks take 60% of the link or more, the copies of one race look like the next stall, and the stream reads at about half speed. The test's link queues without limit, which is harsher than a real one.

**Cost.** None.

**Tests.** `overloaded_servers_are_not_asked_again_for_a_backlog_that_queues_on_the_link`.

Expected to fail: `a_stream_keeps_up_with_overloaded_servers_on_a_link_that_has_little_to_spare`.

**Attacked.** By reading only. Nothing more was found.
