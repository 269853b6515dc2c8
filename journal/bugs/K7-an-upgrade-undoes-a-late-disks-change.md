# K7. An upgrade undoes a change that only late disks hold

**State:** fixed

**Found by.** Reading, and listed among [the older faults](../older-faults.md).

**Cause.** The founding is signed once all but f disks of each group have been read, and its date is one agency's word.

**Fix of the date.** An agency signs no founding that is dated over two seconds before a tick which was reached, and is due by now. All such ticks would get that date as their time.
If a region had really run ahead of a running clock, the agencies now need `--level`.

**Left in format 10.** A change that only late disks hold is undone, and `baton upgrade` warns of that when such a disk comes. Format 8 confirmed a change once f+1 agencies had it on disk.
So a confirmed one is lost only if the world was killed at that moment, its holders were in different groups, and all of them are late. These were thought through:

| option | why not |
| --- | --- |
| Wait for every disk | One agency could stop the upgrade. |
| Take a change for which the disks that were read hold only pledges | It may never have been in force. |
| Have the council take the change when the disk comes | The world may have gone on, so ticks that were due would change. |

**Why pledges cannot settle it in this format.** A change was in force once 2f+1 of one group had pledged it. If f of those are late and f lie, one disk that is read has the pledge. So a fix must take a change on a single pledge.
But a server that died just after pledging has the same disk, though the change was given up and the world played on for hours. To take that one would put a pause far in the past, which is [M60](M60-a-group-that-stood-still.md) again.
Only another agency's disk can show that, and it may be read later. So the founding file would have to carry each pledged change beside the one in force, and choose when it is signed. That is a new format of that file, and was not built.
Even then, two rivals of one number may each have one pledge on the disks that are read, and either may be the one that the late disks hold.

**Tests.** `test_a_founding_that_is_dated_before_its_last_ticks_is_not_signed` failed without the fix.

**In format 11.** Nobody signs until every server has [attested its disk](../upgrade.md#waiting-for-every-disk), or is given up by name. So one agency can delay an upgrade, but not stop it.
Tests: `a_founding_that_may_be_signed_has_a_change_that_only_a_late_disk_holds` and `test_an_upgrade_waits_for_each_server_that_may_have_run`.
