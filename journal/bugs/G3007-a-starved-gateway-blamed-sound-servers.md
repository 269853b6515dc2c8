# G3007. A starved gateway called sound servers unreachable

**State:** fixed

**Found by.** [A check from outside](../late-writers.md#checked-from-outside).

**How it showed.** Frozen for 0.6 s of every 0.63 s, a gateway lost its links, and called ten honest servers unreachable.

**Cause.** A client that was behind excused only servers that it had heard in the last 10 s, however long it stayed behind. With no link it had no sign that it was behind, either.

**Fix.** The client adds up the time by which its own steps and frames are late. While it is behind, it excuses every server that it had heard within 10 s before that began, and their regions are `unknown`. A longer doubt would have made [G3006](G3006-a-liar-made-a-gateway-blame-itself.md) worse.

**Cost.** A server that dies while the gateway is starved is named up to 10 s after the gateway has recovered. One that was dead before is still named.

**Tests.** `a_starved_client_blames_no_server_whose_link_it_loses_until_it_has_recovered`.
