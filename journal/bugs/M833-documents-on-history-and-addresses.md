# M833. The documents disagreed on how much history is kept, and on how an address changes

**State:** fixed

**Found by.** A reader of the documents.

**Cause.** Two sentences were older than the budget of history and the amendments. The gateway's said "Servers keep a few minutes of the past."
`joining.md` said "To move a server, change its address in everyone's `world.toml` and in its card. Any other change makes another world."

**Fix.** Both now make the better promise, which the product already kept.

**Tests.** No new one, since only words changed.
