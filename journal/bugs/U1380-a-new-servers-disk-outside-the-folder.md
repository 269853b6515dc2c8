# U1380. An upgrade did not wait for a new server whose disk is outside the folder

**State:** fixed

**Found by.** Reading, and then a run on the stored world `replaced-twice`, with its disks outside the world's folder as the services keep them.

**How it showed.** A run without `--data` attested that the newest server had never started. So `--sign` no longer waited for it, and a change of the clock that only it held would have been undone, though nobody gave it up.
If its disk had been read, that run replaced the true attestation, and the upgrade then waited for a server that was long retired.

**Cause.** Only the disks that the signer had in hand in that very run could refute "never started", and a signer may have none.

**Fix.** Each attestation names the servers that its disk has heard from, and any one of them refutes "never started". That finding never replaces another. A liar can only make the signers give up by name a server that has no disk.

**Test.** `test_a_new_server_whose_disk_is_outside_the_folder_is_awaited_until_it_is_read`.
