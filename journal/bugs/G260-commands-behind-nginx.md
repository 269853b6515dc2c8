# G260. Behind nginx, each of Python's commands took ten seconds

**State:** fixed

**Found by.** A second reader, attacking the fix of [G231](G231-unsent-and-unknown.md).

**Cause.** Python held its commands back until the reply's header came. With `grpc_pass`, nginx holds that header until it has something else to send.

**Fix.** Python first sends an empty batch, and waits for its answer. That is the same round trip.

**Test.** `test_python_commands_through_nginx`, which turns gRPC's pings off, so that the fault is a hang.
