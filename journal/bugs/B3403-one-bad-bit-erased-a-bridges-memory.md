# B3403. One damaged bit erased a TAK bridge's memory, and then every marker

**State:** fixed

**Found by.** A tester of the clients and connectors.

**How it showed.** One bit of the first of 20 batches was flipped. The bridge started, replaced the file with an empty one, and removed all 20 fires five minutes later.

**Cause.** Any bad batch was taken for a torn end, and the only copy was then overwritten. After a restart the whole memory was one batch.

**Fix.** Each record has its own mark, number and checksum, and each batch is written twice over. A checksum for each record would not do alone: it loses that marker, and damage to the last looks like a crash.
If both copies are damaged, the missing number shows it. The file is then kept as `NAME.memory.damaged`, and while that is there the bridge keeps the entities that earlier ones left, as `unconfirmed`.

**Cost.** The file is a little over twice as long, with no more syncs. Damage to both copies of the last records still looks like a crash.

**Tests.** `no_one_damaged_byte_loses_a_record`, `a_lost_record_costs_no_other_and_is_known_of_until_the_damaged_file_is_deleted` and `a_memory_of_format_11_gives_all_its_sound_batches`.
`a_crash_at_any_byte_loses_only_the_batch_that_was_being_written` now expects the cut batch exactly when its first copy is whole.
