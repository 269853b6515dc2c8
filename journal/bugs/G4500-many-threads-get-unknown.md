# G4500. Hundreds of threads that each send a batch get `unknown` in a healthy world

**State:** open

**Found by.** A tester of the order of writes. `91fc6f47` has it too.

**How it showed.** 400 threads of one Python program each called `try_all` with one command. About 100 got `unknown`, after 13 s. With 20 threads none did.

**Cause.** The gateway ends a stream whose batch has not come while others wait (`grpc/send_many.rs`). Python's `_send_upload` takes that for `unknown`, though the gateway has read none of it. Why the batch is late was not traced.

**Fix.** Not tried. Python should send the unread batches again. It did not show in four later runs, though nothing had been changed for it.

**Tests.** None yet.
