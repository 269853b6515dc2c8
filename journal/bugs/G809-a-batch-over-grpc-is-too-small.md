# G809. A batch over gRPC may take 4 MiB, where its definition says 32

**State:** fixed

**Found by.** A reader of the documents.

**How it showed.** A batch of 6 MB was refused over gRPC, with no effect. `docs/gateway.md` said so, but `command.proto` promises 32 MiB.

**Cause.** Up to 256 calls each held a whole message before it had a share of memory. And 32 MiB of empty commands take 512 MB before they are counted.

**Fix.** The gateway reads the stream's messages itself. Each takes its share of the intake while it comes, as over HTTP. Commands beyond the 10,000th are only counted.

**Cost.** A batch must come within two minutes, as over HTTP. One that is too large ends its call as `INVALID_ARGUMENT`, where it was `OUT_OF_RANGE`.

**Tests.** `test_a_batch_over_grpc_may_be_as_large_as_one_of_json`, which was seen to fail without the fix, and `batches_are_answered_however_they_are_cut_up_until_one_is_malformed`.
