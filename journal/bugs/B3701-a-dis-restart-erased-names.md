# B3701. A DIS bridge's restart erased confirmed names and types

**State:** fixed

**Found by.** A tester of the fixes.

**How it showed.** Staff gave ten entities names and types. After a restart all ten had lost both, though the source had changed nothing.

**Cause.** The fix of B3161 took every thing that a bridge had not heard before for changed.

**Fix.** A DIS bridge keeps each thing's kind, name and type in a memory, as a TAK bridge does, and writes only the parts that differ from that. It saves only when one changes. For a thing of which it remembers nothing, it compares only the kind, which nobody else can change. It runs on, with a warning, if the file cannot be opened or written.

**Other options.** With no memory, a simulator's next scenario would keep the last one's names if the bridge restarted too. A digest in the entity's attributes would reach a bridge on another machine, but users own those, and the command that renews it could erase theirs.

**Left.** A bridge with no memory, as on another machine or in a new branch, misses a name or type that changed before it started. One with an outdated memory gives a change a second time, over any name given since.

**Cost.** A file `bridges/AGENCY/dis.memory`, with one record for each thing and change.

**Tests.** `test_a_restart_leaves_the_name_and_type_that_somebody_gave` failed without the fix. `test_an_entity_follows_its_sources_name_and_kind_through_a_restart_too` now also changes the name alone while the bridge is stopped.
