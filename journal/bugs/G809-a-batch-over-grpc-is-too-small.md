# G809. A batch over gRPC may take 4 MiB, where its definition says 32

**State:** open

**Found by.** A reader of the documents.

**How it showed.** A batch of 6 MB is refused over gRPC, with no effect. `docs/gateway.md` says so, but `command.proto` promises 32 MiB.

**Cause.** Up to 256 calls each hold a whole message before it has a share of memory. And 32 MiB of empty commands take 512 MB before they are counted.

**What a fix needs.** The stream's messages must come through the intake, and be counted before they are decoded.

**Tried, and withdrawn.** `0942944b` did that. A tester found that batches which used to pass were then refused as slow: 5 to 16 of 60 calls on one channel, by [G990](G990-calls-on-one-channel-jam.md)'s cause, and some on slow links.
G990 is fixed since, but a batch of 32 MiB now takes 64 round trips, and would be refused as slow on a long link while others wait. So it was not put back.

**Tests.** `test_a_batch_over_grpc_may_be_as_large_as_one_of_json` is expected to fail.
