# B3153. A quiet TAK server left markers untagged

**State:** fixed

**Found by.** A tester of the connectors.

**How it showed.** The link broke, and the bridge dialled a server that answers no pings and repeats nothing. After 40 s a marker still lacked `unconfirmed`.

**Cause.** A new link was noticed only with its first event.

**Fix.** The making of a link is queued with the events.

**Cost.** None.

**Tests.** `test_a_marker_is_unconfirmed_on_a_new_link_whose_server_says_nothing` failed without the fix.
