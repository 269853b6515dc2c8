# M3115. A server that never starts hangs every later `approve`

**State:** fixed

**Found by.** A tester of the control plane, on real processes.

**How it showed.** Every group had adopted a change of quota, and its `approve` still waited for the server of an earlier admission.

**Cause.** Every open promise was awaited.

**Fix.** `approve` and `submit` await only their own draft's servers. `amend status` awaits those of the last signed reconfiguration, and any that replaces a server, since operators destroy the old key on its word.

**Tests.** `a_server_that_never_starts_holds_up_no_later_change_and_its_claim_voids_one_that_names_its_seats`, on real processes.
