# G140. A custody named an owner for an entity that was gone before the recording began

**State:** fixed

**Found by.** A tester of the operator's tools, on real processes.

**How it showed.** A vehicle was accepted at tick 28 and retired at tick 90, but its source was down, and still had the frozen copy in its checkpoint of tick 1,200.
In a recording that began there, `baton custody` said that the source owned it. The audit and the export rightly had no such entity.

**Cause.** A custody takes a frozen copy for a tenure, and then asks the timeline whether the entity existed when every region's recording had begun. It did not ask if the copy was in the latest checkpoint.

**Fix.** It asks about every frozen copy (`audit/src/custody.rs`). At first it asked about that checkpoint's residents too, and so failed if another region's recording ended earlier, which a second tester found.

**Cost.** For such a copy, the recording's start is read once more.

**Tests.** `a_frozen_copy_in_the_latest_checkpoint_gives_no_title_to_what_had_been_accepted`, `a_resident_of_the_latest_checkpoint_has_its_custody_though_another_region_ends_before_that`.

**Attacked.** On real processes the first case now says that the recording has no such entity, and a recording from genesis still gives its whole chain. No wrong answer was found.
If another region had halted before the latest checkpoint, a custody was refused even for an entity that resided in that checkpoint, where it used to be given. That is fixed, as above.
A third tester ran both cases again, and each gave the right answer.
