# G9. Idle connections shut everyone out of a gateway

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** With a limit of 700 files, 750 connections that said nothing left a request with the control token unanswered.
The Cursor-on-Target port could be used in the same way.

**Cause.** Both ports accepted without limit. Closing the oldest stranger at once is no cure: a quick flood then closes an honest connection before its token has come.

**Fix.** Both ports have a `Door`. Connections that have shown no token or certificate get a quarter of the files, and at most 4,096 places.
When those are full the oldest is closed, but only once it has had two seconds. Until then newcomers wait in the system's queue,
except those of another machine that has half of the places, which are refused. Cursor-on-Target without certificates serves 64 clients at once.

**Cost.** When a flood begins a new connection waits, for about two seconds if the gateway may open 16,384 files. Connections that have shown a token are not affected.

**Tests.** `idle_connections_without_a_token_do_not_shut_out_one_who_has_it`,
`a_crowd_at_the_cursor_on_target_port_does_not_shut_out_one_who_has_a_token`,
`test_a_flood_of_strangers_does_not_close_a_connection_before_its_token_has_come`,
`only_a_stranger_that_has_had_its_grace_makes_room`,
`one_machines_flood_does_not_hold_up_the_queue`.

**Attacked.** A second reader only checked that its changed test is as strict: it has the same limit, crowd and assertion.
A third found that 8,000 idle connections cost a holder of a token under 3 s, and that a spare connection which is silent for 15 s is still served when there is no crowd.
A flood that keeps the queue full cost over half a minute: [G40](G40-a-flood-fills-the-queue.md).
