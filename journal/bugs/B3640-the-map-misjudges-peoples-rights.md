# B3640. The map misleads people about their rights

**State:** open

**Found by.** A tester of the map, in Chromium, at format 11.

**How it showed.** A revoked person's page asks for the view token, and points to a file on the server. Someone who is limited to "Engine 1.1" gets buttons for "Engine 11", which the gateway then refuses.

**Cause.** Not traced. The page and the gateway evidently match units by different rules.

**Proposed fix.** Match units by the gateway's rule, and tell a person to ask for a new link.

**Tests.** None. There was no time to write one.
