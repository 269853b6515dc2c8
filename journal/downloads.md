# Downloading a checkpoint from servers that may lie

**The problem.** A checkpoint could be checked only once it was whole, so it all came from one source, to make plain whom to blame.
A review saw that a liar could send each chunk just before its timeout, about 0.7 s a megabyte, and spoil the last. Replicas, backfill
and clients each had their own downloader, with that same fault.

**Proving a chunk.**

- *Certify a list of chunk hashes.* It needs a new kind of hash in every header, world file and checker, and a request for the list.
- *The `bao` crate* proves slices of a BLAKE3 hash, but of its unkeyed form, and all our hashes are keyed by purpose. Not tried.
- *Use BLAKE3's own tree, through `blake3::hazmat`.* Chosen. A 512 KB chunk is a subtree of the hash that already names the checkpoint, so no
  certified format changed, and the outsider still checks a checkpoint with one plain hash. A proof is 32 bytes for each doubling of the size.

The hashes of the chunks are at the head of the checkpoint's file. Working them out on demand would read the whole file on the thread that votes.

**Choosing sources.** Asking every source for every chunk would multiply the bytes by 3f. Turning to the next source at a timeout still lets a
liar stay just inside it. So two requests are out at a time, each with the source that last answered fastest, and an overdue request stops counting.
The tests in `protocol/src/download/tests.rs` try five ways of dripping, at f = 1, 2 and 3. None costs more than one timeout for each liar, and
honest sources send each chunk once.

A liar can still set the pace if nobody else has the checkpoint. The download then says that it is starved, and its owner looks for another
checkpoint while it goes on.
