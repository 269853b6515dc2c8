# A441: The audit passed a plain spawn whose entity had a key

**State:** fixed

The audit compared a spawned entity with its order field by field, and left out its extras. Colluders could have given it a key or a last
report that nobody had ordered. It was found by reading, and was never released.

**Fix.** The entity's extras must be exactly those of its `Spawn`.

**Test.** `a_spawn_is_new_free_and_just_as_ordered` in `crates/audit/tests/alone/effects.rs`.
