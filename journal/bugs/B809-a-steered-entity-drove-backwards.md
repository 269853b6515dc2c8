# B809. A reported entity that was steered kept its old heading

**State:** fixed

**Found by.** A tester of the clients.

**How it showed.** An engine was reported going east, and steered west. DIS had it driving backwards.

**Cause.** As in [B737](B737-a-stopped-entity-turns-back.md). A steer changed only the motion.

**Fix.** From format 10 a steer takes away the heading of an entity that moves by its report. Its event is then `Changed`, which the audit holds to the rules of a steer.

**Cost.** Format.

**Tests.** Those of B737.
