# S60. Other users of a machine could read a server's disk

**State:** fixed

**Found by.** A review of `89dbdb8d` under default settings.

**How it showed.** Under the usual umask the data folder had mode 755 and its files 644. They hold every entity of the server's regions.

**Cause.** Only the systemd service set a umask.

**Fix.** New folders are made 700 and new files 600. A start closes what is open (`disk/privacy.rs`). It goes by the files' names, and leaves the folder itself
alone if that holds anything else: `--data /mnt/ssd` must not lock others out of their own files. If the modes cannot be changed, it warns.

**Cost.** A backup that runs as another user can no longer read the folder.

**Tests.** `a_new_folder_and_its_files_are_private` and `an_open_folder_is_closed_at_the_next_start_but_what_is_not_ours_is_left_alone`.
