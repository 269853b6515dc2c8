# K5. Rot was noticed only by a reader

**State:** fixed

**Found by.** Reading the documents' own limits.

**How it showed.** In a test of the store, a rotted block or checkpoint went unnoticed, and the server said that it had all its history. Its mates' copies could be lost meanwhile.

**Cause.** Only a start or a request read them.

**Fix.** A server reads its history through, 256 KiB with each heartbeat, and rests for ten minutes before each pass (`server/src/store/scrub.rs`). Those reads have the backfill mend what they find, as any read does.

**Cost.** During a pass, the main thread waits for those reads. It was not measured on a slow disk.

**What is left.** If every copy of a block has rotted, no older block is fetched, since only its header has its parent's hash. That is more than f faults.

**Test.** `rot_is_found_though_nobody_reads`.
