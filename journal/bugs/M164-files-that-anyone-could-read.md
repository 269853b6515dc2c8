# M164. Other users of a machine could read recordings, exports, branches and journals

**State:** fixed

**Found by.** Trials of the release.

**How it showed.** They had mode 644, in folders of mode 755, as had an export's temporary file.

**Cause.** Only keys were made private.

**Fix.** The folders that `record`, `branch`, `inject`, `init` and `enrol` make have mode 700. Recordings, exports and cues have mode 600 from their first byte. What is there already keeps its mode, since it may be shared on purpose.

**Tests.** `commands/privacy.rs`.

**Attacked.** With a umask of 022, a world's folder, its disks and a recording were closed to others. The test fails on the release for this fault.
