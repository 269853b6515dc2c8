# T803. A list, a bridge and a feed were refused for an agency that had been admitted

**State:** fixed

**Found by.** A tester of the clients, on real processes.

**How it showed.** In a folder that lacked an amendment, each said that there was no such agency, or named the old steward, on every try.

**Cause.** They read their arguments before they connected. [G705](G705-unknown-before-any-server-was-asked.md) had mended only other commands.

**Fix.** A list asks the servers before it refuses a row for either reason. A bridge or feed with a filter asks at its start.

**Cost.** Each takes 3 s longer if the servers are down.

**Tests.** `test_a_folder_that_lacks_an_admission_can_name_the_new_agency`, for the list. The filters have only the tester's script.
