# M168. Four tools said what was not so

**State:** fixed

**Found by.** Trials of the release.

**How it showed.** `up` said "0 regions" of a leaver that voted in two. `amend show` said "It can be submitted" of an enacted draft. `where` exited with 2, and dropped the entity that it had found, if its last region was down.
`amend submit` exited with 2, for nothing done, while its earlier try could still be enacted.

**Cause.** Each went by less than it knew, or could have kept.

**Fix.** A server counts its replicas. A draft is compared with the folder's amendments. `where` prints what it has, and names the handoff that is missing. `submit` leaves a mark in `amendments` before it sends, and
any later failure is then unknown, until some amendment has that number.

**Tests.** `commands/leavers.rs` and `commands/whereabouts.rs`.

**Attacked.** `up`, `amend show` and `where` said what was so in the first trials' scripts. Their tests fail on the release.
