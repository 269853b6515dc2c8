# S61. A power cut could take away a new folder, and the keys in it

**State:** fixed

**Found by.** Tracing `baton enrol` at `89dbdb8d`.

**How it showed.** It synced each file and the folder that held it, but not the folder above a new one. So keys whose card had gone out could be lost. No loss was seen.

**Cause.** Each place made its folders by itself, and synced none, one or three of those above.

**Fix.** `baton_setup::make_folder` makes each missing folder, and syncs the one above it. Keys, worlds, branches, data folders, counters, tokens, recordings and the event list's journal use it.
The folders of `baton up`'s logs and of a gateway's links do not, since nothing in them must last.

**Cost.** One sync for each new folder.

**Tests.** `each_new_folder_is_synced_into_the_one_above_it`.
