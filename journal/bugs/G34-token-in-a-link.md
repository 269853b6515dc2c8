# G34. A link, curl or QGIS gives the lasting token to an impostor

**State:** fixed in part

**How it showed.** The link that a gateway had printed was opened after it had stopped. An impostor's page read the token from the address, and it worked in the next run.

**Cause.** The link had the token itself, and a browser runs whatever the port serves.

**Fix.** Without TLS the printed link has a pass, which ends with that run. A page that begins with a pass, as after a reload, first learns
the gateway's address. Otherwise an impostor could have had a token that was typed later made into another gateway's pass.
What is left is a tool or a bookmark that is given the token itself. It hands that over before it has heard anything from the gateway, so nothing that the gateway does can stop it.
An impostor's page can also ask for the token, or stay in the tab and read the next link. Only TLS closes these.

**Cost.** A map that was opened by the printed link asks for the view token, or the new link, when its gateway restarts. One that was given the token does not.

**Tests.** `test_the_printed_link_opens_the_map_and_is_worthless_to_a_later_impostor`, `test_a_map_that_began_with_a_pass_makes_none_for_another_gateway`.
`test_a_terminal_is_shown_a_link_that_can_only_view` now asks the gateway for the link's role.
Expected to fail: `test_a_bookmark_with_a_token_is_worthless_to_an_impostor`.
