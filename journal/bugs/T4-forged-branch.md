# T4. The clerk could forge genesis by calling the world a branch

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** The clerk gave fire's engine to police, and added a parent to the world file. `baton check` passed at every agency, with the same id.

**Cause.** The check skipped the entities of any world whose own file said that it was a branch.

**Fix.** `baton branch` leaves a mark with the agency's keys that names the branch's id, and `baton check` fails for a branch without one.
That protects an agency that has no load, too.

**Cost.** Every agency that checks a branch must make it. Any agency's recording will do, since a recording need not be trusted.

**Tests.** `a_clerk_cannot_forge_genesis_by_calling_the_world_a_branch`, `an_agency_with_no_load_is_not_given_entities_by_a_world_that_is_called_a_branch`.

**Attacked.** A forged card or a forged parent got the mark ([T14](T14-branch-vouches.md)). Four separate agencies then made and checked one branch, and found [T15](T15-enrol-again.md).
