# G804. A command that was unknown undid a later report

**State:** fixed

**Found by.** A tester of the whole system, with a checker of what clients sent and were told.

**How it showed.** A `drive` and a `retire` ended as `unknown` in a cut. The same gateway's later reports applied. When the link came back, so did the old commands.

**Cause.** Only a later command of the same queue overtook an abandoned one. A report takes another way.

**Fix.** A report gives up its entity's abandoned commands that would move or retire it. It waits until no copy of theirs can act, in any region.

**Cost.** Such a command ends as `expired`, unless its copy has applied. With a timeout under six seconds, that report may wait for the rest of them.

**Tests.** `an_abandoned_command_does_not_undo_a_later_report`.
