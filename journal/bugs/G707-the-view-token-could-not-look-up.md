# G707. The view token could not look up a ticket

**State:** fixed

**Found by.** A tester of the clients and the gateway.

**How it showed.** `GET /v1/commands/TICKET` and `LookUp` said `forbidden`, though that token allows every read.

**Cause.** Both routes asked for the command token.

**Fix.** They ask for the view token.

**Tests.** `every_route_and_method_admits_exactly_the_tokens_that_it_should`, whose table had the same mistake.
