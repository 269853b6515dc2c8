# A10. Colluders planted entities that could never be retired

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** They sent entities that were born in the future, or had 64 dedup counters that never expire. No command for those could apply, so they filled an agency's quota for good.

**Cause.** A release was not checked for either.

**Fix.** Such a release is `Invalid`. An honest one is from an earlier tick than its verdict, and so is every command that has set one of its counters.

**Cost.** None.

**Tests.** `colluders_cannot_plant_an_entity_that_its_agency_can_never_retire`.

**Attacked.** By reading only: no honest release is born in the tick of its verdict, or has a counter that outlasts a command. Nothing was found.
