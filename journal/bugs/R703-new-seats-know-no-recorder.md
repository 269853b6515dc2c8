# R703. `relocate` dropped a late recorder's ticks, and nothing said so

**State:** fixed

**Found by.** A tester of the operator's tools.

**How it showed.** A recorder was down for longer than `keep_ticks`, and a region was relocated. It lost 900 ticks of that region, and `baton status` exited with 0.

**Cause.** A recorder told each server only of that server's regions, so no newcomer knew of it.

**Fix.** Every server is also told the recorder's least tick. One that is given a region takes the recorder to stand there, until the recorder says otherwise. `baton status` then says `RECORDING LOST`. No message or record has changed its form.

**Cost.** A recorder that is down may be warned of for a moved region that it does not record, until it or another recorder of that region runs.

**What it left** is [R727](R727-a-new-disk-knows-no-recorder.md).

**Tests.** `a_server_that_is_given_a_region_warns_of_a_recorder_that_was_down_by_then`.
