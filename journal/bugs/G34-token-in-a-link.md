# G34. A link, curl or QGIS gives the lasting token to an impostor

**State:** fixed, by [TLS as the default](../gateway-tls.md), which also lists the tests. What follows is the first, partial fix.

**Found by.** A second reader, attacking the fix of [G8](G8-dead-gateways-port.md).

**How it showed.** The link that a gateway had printed was opened after it had stopped. An impostor's page read the token from the address, and it worked in the next run.

**Cause.** The link had the token itself, and a browser runs whatever the port serves.

**Fix.** Without TLS the printed link has a token that ends with that run, and which curl and QGIS can use too. A page that begins with it, as after a reload, first learns
the gateway's address. Otherwise an impostor could have had a token that was typed later made into another gateway's pass.
What is left is a tool or a bookmark that is given the lasting token, and a page that the impostor has served.

**Tried.** A gateway without TLS made new tokens at each start. The expected failure then passed, but `test_a_watch_outlasts_its_gateway_and_any_thread_can_end_it` and
`test_an_open_map_gives_an_impostor_nothing_and_outlasts_a_restart` failed. Those two could be given a second secret, but no other tool could: every restart would shut out every wall display and every tool behind a proxy, where `deploy/` restarts a gateway by itself. So it was dropped.

**Why the gateway cannot close it.** Such a tool sends fixed bytes before it has heard anything, so the impostor has all that the tool has. If the tool is served after a restart, so is the impostor,
unless the gateway can tell them apart by who is connecting. It cannot: behind a proxy both are the proxy, and an impostor's page runs in the victim's own browser, as the victim. That page can also stay
in the tab and read the next secret, however short-lived, so new tokens would not close it either. What remains is to keep the impostor off the port or to unmask it. No process holds a port from boot
and across its own death, so that takes the system's help, as with a port below 1024, and a browser unmasks a server only by TLS.

**Cost.** A map that was opened by the printed link asks for the view token, or the new link, when its gateway restarts. One that was given the token does not.

**Tests.** `test_the_printed_link_opens_the_map_and_is_worthless_to_a_later_impostor`, `test_a_map_that_began_with_a_pass_makes_none_for_another_gateway`.
`test_a_terminal_is_shown_a_link_that_can_only_view` now asks the gateway for the link's role.
Expected to fail: `test_a_bookmark_with_a_token_is_worthless_to_an_impostor`.

**Attacked.** The argument holds for a browser: even a service worker is replaced by whatever the port serves. For curl and QGIS it holds only while they send a bearer token.
A Unix socket or Digest authentication would protect those who changed to it, and none of those who did not.

**Attacked again.** Four gateways that started at once on one new folder shared one certificate. A lost key, an empty certificate and a key that others can read were each refused by name. The map's port refused a lasting token,
and its link worked on no other gateway. Left: the certificate names only the first start's address, so after a move to `127.0.0.2` curl refuses it until it is deleted.
