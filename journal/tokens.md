# Three tokens, and none of them optional

**The problem.** The gateway had one optional token. Without it, it admitted any request whose `Host` was a loopback
name. A reverse proxy on the same machine rewrites `Host` to just that, and `docs/limits.md` advised such a proxy. So
following the documents gave strangers the agency's key. With the token, a wall display held the right to command.

**Options.** Nothing here was timed: the choice is about what can go wrong.

| option | why not |
| --- | --- |
| Refuse requests with `X-Forwarded-For` or `Via` | a proxy need not add either, and a TCP tunnel cannot |
| Trust a Unix socket, and need a token on TCP | browsers and GIS tools cannot use one, and a proxy can |
| Make the user supply tokens | the quick start gains steps, and people choose weak ones |
| New tokens at each start | a watch could not outlast a restart, nor Prometheus keep its file |
| A cookie for the map | browsers send it to every port of the host, and attach it to other sites' requests |
| **Generated once, in private files that local tools find** | chosen |

Each token is a file of its own, since Prometheus and systemd each want a file with one secret. Roles are nested, as a
controller also sends injects, which are ordinary commands. `close` shares its routes with other commands, so its
role is checked for each command, in the one place through which all four ways of sending pass.

A route cannot be added without a role: `Routes` has no method for it, and the guard refuses any route that it has no
role for. gRPC calls are listed one by one for the same reason.

The check of `Origin` against `Host` would also have refused the map's own scripts behind a proxy that rewrites `Host`. It now
gives way to `Sec-Fetch-Site`, and the map's files are public. Cursor-on-Target over TCP had the same hole as HTTP
and no place for a token, so an open stream must now be asked for by name.
