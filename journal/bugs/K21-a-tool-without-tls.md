# K21. A tool that is set up for `http://` gives its token to whoever has the port

**State:** open

**Found by.** A reader of the journal.

**How it showed.** curl gave it to a plain socket on the port of a gateway that had been killed. Such a tool works only with `--allow-plain-tokens`.

**Cause.** The tool speaks first, while no code of ours runs. [G34](G34-token-in-a-link.md) has the argument.

**Weighed.** systemd could hold the port, but the service takes no token without TLS, so no working tool of its is exposed. It was not built.

**Tests.** `test_a_tool_that_is_set_up_for_http_gives_an_impostor_nothing`, which is expected to fail.
