# G60. An export took a spoilt block for the end of its recording

**State:** fixed

**Found by.** Not recorded.

**How it showed.** One block in the middle of a recording was left out or altered, and its checksum mended. `baton export` wrote the ticks before it and exited with 0,
with no word of the rest. The audit, `custody` and `branch` all refused that recording.

**Cause.** A timeline says only that it does not reach a tick, and an export with no `--to` took that for the end.

**Fix.** Such an export reads what is left, and fails if any block did not follow its parent or could not be replayed. The error gives the `--to` that exports the sound
part. It now also notices a cut that lies just beyond the last tick that it believes.

**Cost.** A recording with a fork in its blocks needs `--to`.

**Tests.** `an_export_does_not_take_a_spoilt_block_for_the_end_of_its_recording`.

**Attacked.** Real recordings all exported: one still being written, one with a halted region, one whose recorder was killed, and the same once resumed.
