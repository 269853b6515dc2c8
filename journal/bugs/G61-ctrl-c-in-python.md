# G61. After a Ctrl-C, a Python watch lost entities and a load went on

**State:** fixed

**Found by.** Not recorded.

**How it showed.** As in a notebook, a watch was interrupted and then read again. It raised gRPC's "Internal gRPC call error 8" from then on. If it had been between the
parts of a tick, it went on with a table that lacked the earlier parts, and said nothing. An interrupted `send_all` kept its call open, for as long as anything held the
traceback.

**Cause.** Only gRPC's own errors made a watch begin again from its cursor, and nothing cancelled a call that was left.

**Fix.** A watch that was left in the middle of a tick opens a new call when it is next read. While its table is being changed it has no cursor, so an interruption there
brings a snapshot. `try_all` cancels its call however it ends. Commands that the gateway had taken by then still take effect.

**Cost.** None.

**Tests.** `test_a_watch_that_is_read_again_after_a_ctrl_c_has_lost_nothing`, `test_a_ctrl_c_ends_the_call_that_would_send_the_rest_of_a_load`.

**Attacked.** By reading an interruption at each line of the watch. Ten watches also kept tables that matched snapshots through eight restarts of their gateway.
