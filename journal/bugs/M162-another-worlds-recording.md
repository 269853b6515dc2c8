# M162. The audit passed another world's recording, failed a true one, and claimed too much

**State:** fixed

**Found by.** Trials of the release.

**How it showed.** With `BATON_WORLD` set, another world's recording got "Every promise held". A true one that ended before two changes of seats got "Promises were broken". A passive one got "Every promise held", though commands cannot be checked in it.

**Cause.** The four commands that read recordings took the world file in the recording by default. Whatever could not be checked counted as a breach.

**Fix.** They take `--world` as all other commands do, and `--its-own-world` is the exception. Falling back on the recording's file when no world is at hand would have kept old scripts running, and the fault with them.
An audit that shows no breach and cannot check exits with 3. Its verdict names its ticks and what it left out.

A recorder signs each region's newest header once a second, and the proof of each first checkpoint. Headers are chained, so that covers all before them, and a recorder that goes on need not read its file again, as it
would for a hash of the bytes. It costs 32 bytes a second for each region, and one signature. Only the reader's own agencies are believed, since another may hold the retired keys.

**Tests.** `a_recording_is_read_against_the_readers_own_world_and_the_audit_says_what_it_checked`, `an_outlived_roster_is_believed_as_far_as_the_readers_own_recorder_has_signed`.
`replacing_every_server_in_turn_whether_it_is_dead_or_alive` demanded that an old recording is refused to the agency that made it. It now demands that of another agency.

**Attacked.** `audit`, `export`, `branch` and `record` refused a recording of another world, of a branch's parent and of a parent's branch, also with its world file swapped. But `baton audit .` inside a recording still took that
recording's world, since the default is the present folder. That is now refused, and the first test has it. The changed test of old recordings is as strict: it makes the same two demands of another agency, and two more.
