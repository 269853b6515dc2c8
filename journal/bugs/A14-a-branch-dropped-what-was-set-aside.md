# A14. A branch dropped the entities that were set aside

**State:** fixed

**Found by.** A second reader, attacking the fix of [A5](A5-a-forged-id-erased-a-release.md).

**How it showed.** Colluders forged a truck's id, and the real one was set aside ([A5](A5-a-forged-id-erased-a-release.md)). A branch of that tick had only the forgery, and no error was given.
A chain of custody that began after the forgery arrived called the restored truck retired. And the audit let a region restore it anywhere.

**Cause.** Branches and custody did not know of such entities. The audit kept each as it was released, and not as it waits.

**Fix.** The audit keeps it as the region does, and demands that exactly this is restored. A branch's genesis has it set aside. Custody says that the chain is broken.

**Cost.** None.

**Tests.** `a_branch_keeps_an_entity_that_is_set_aside`, `a_custody_does_not_call_an_entity_retired_that_was_restored`, `a_region_that_sets_an_entity_aside_and_restores_it_is_not_blamed`.

**Attacked.** By reading. While the real entity is still frozen beside its forgery, `baton branch` refuses that tick with a clear error, so nothing is dropped. The audit's restore test keeps its old case and adds a moved entity, so it is stricter.
