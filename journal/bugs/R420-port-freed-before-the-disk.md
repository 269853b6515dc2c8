# R420. A stopping server freed its port before its disk, again

**State:** fixed

**Found by.** `up_leaves_no_server_behind_however_it_ends_and_the_world_goes_on`, twice, on a busy machine.

**How it showed.** A server was started as soon as its port was free, and was refused: "another server is using the data folder".

**Cause.** The fix of [R400](R400-busy-servers-lose-their-links.md) gave the endpoint to `KeptAlive::during`, which closed it before the disk's threads were joined.
A job in hand holds the folder's lock. No release had this.

**Fix.** The disk's threads begin and end inside `KeptAlive::during`.

**Cost.** None.

**Tests.** `a_stopping_server_keeps_its_port_until_its_last_job_has_let_go_of_the_disk` holds a job up, so it needs no busy disk to fail.
