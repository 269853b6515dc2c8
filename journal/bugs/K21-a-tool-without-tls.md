# K21. A tool that is set up for `http://` gives its token to whoever has the port

**State:** limit

**Found by.** A reader of the journal.

**How it showed.** curl gave it to a plain socket on the port of a gateway that had been killed. Such a tool works only with `--allow-plain-tokens`.

**Cause.** The tool speaks first, while no code of ours runs. [G34](G34-token-in-a-link.md) has the argument.

**Checked,** by a second reader, on real processes. By default a lasting token without TLS got nothing on either port: as a bearer token, as a password, over HTTP/2 and over gRPC. So it did with `--tls-cert`.
Python, given an `http://` address, sent an impostor only the start of a handshake. No manual or file in `deploy/` has such an address. So the defaults leave no working tool exposed, and G34's argument holds.

| for `--allow-plain-tokens` | outcome |
| --- | --- |
| A port below 1024 | Tried. Another user could take 8400 from a killed gateway, and not 840. The manual now advises it. It cannot be required, since the gateway then needs a privilege, and containers let anyone take such a port. |
| Tokens that end with the run | Tried for G34. Each restart shuts out every tool. |
| Take a plain token only from the gateway's own user | Not built. The thief would send it over TLS, where other users' tools must be served. |
| systemd holds the port | Not built. The service takes no token without TLS, so no working tool of its is exposed. |

**The answer.** The option stays, and its help and the limits state the risk. `test_a_tool_that_is_set_up_for_http_gives_its_token_away_as_the_options_help_says` shows it.
