# G70. Another user could answer for `localhost` while the gateway ran

**State:** fixed

**Found by.** A second reader, attacking the fix of [G35](G35-impostors-answers.md).

**How it showed.** One program listened on `127.0.0.1`, as a gateway does, and another on the same port of `::1`. Chromium was sent to `localhost` with a token in the link, and ran the other's page.
Any tool that tries `::1` first would have sent it the token, and the documents' own examples say `localhost`. Unlike [G34](G34-token-in-a-link.md), it needed no stop of the gateway.

**Cause.** `localhost` has two addresses, and the gateway held its port on one. Only the Python package knew that, and kept to `127.0.0.1`.

**Fix.** Without TLS, a gateway on either address listens on both, and makes the same check of kept connections on both. It does not start if the other is taken, unless it may pick another port.

**Cost.** Two gateways without TLS cannot share a port, one on each address.

**Tests.** `test_nobody_else_can_answer_for_localhost_while_a_gateway_runs`.

**Attacked.** A real gateway was started with and without IPv6, on each loopback address, on port 0, on `0.0.0.0`, beside another and after another. Each started, or was refused plainly.
