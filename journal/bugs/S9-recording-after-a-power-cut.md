# S9. A power cut made a whole recording unreadable

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** A file system may keep a file's new length and lose the pages that were not synced. With zeros after its last whole entry,
a recording could be neither audited, exported nor resumed.

**Cause.** The reader knew one kind of torn end, a short file. It could not tell garbage that was never synced from damage.

**Fix.** The file's first frame says how much has been synced, and is written again after each sync. A bad frame past that point is a cut, and one before it is damage,
for which nothing is dropped. The number is in the file itself, so a copy has it too. Two other ways were tried and removed: a second file with that number, which a copy can lack,
and counting zeros at the end, which takes the loss of synced pages for a cut.
Whoever hands over a recording can lower the number, which gains no more than cutting the file. The commands then say how many bytes they could not read.
A recorder that goes on writes the unsynced end again, in case an earlier sync failed and left it only in the cache.

**Cost.** A second, small sync each second. The recording's format changes. A disk must write one sector whole or not at all.

**Tests.** `a_power_cut_takes_nothing_that_was_synced_from_a_passive_recording`, `zeros_in_place_of_what_was_synced_are_damage_and_nothing_is_dropped_for_them`, `whoever_says_that_damage_was_never_synced_has_it_counted_all_the_same`, `zeros_that_look_like_the_last_frame_do_not_finish_a_recording`, `a_recorder_that_goes_on_writes_again_what_had_not_been_synced`.

**Attacked.** A second reader went through a power cut at each step of a sync, a finish and a resume, and found no loss. The rewriting at a resume had no test, and now has one.
