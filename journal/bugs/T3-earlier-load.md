# T3. One agency could put back another's earlier load

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** Fire loaded one engine, and then three. Police sent everyone fire's first load under its own name. `baton load inbox/*.load` took it,
in fire's folder too, and `baton check` passed with two engines gone.

**Cause.** A load did not say when it was signed, so the last file won. Nothing recorded which load the agency itself had signed last.

**Fix.** A load has a number under its signature: the time, and always more than the agency's last. The highest counts, and a file with a lower one is refused by name.
The agency keeps its own last number with its keys, so `baton load` and `baton check` also fail if an earlier load is copied straight into its folder.
An agency that never gets the later load still has another id than its signer, which comparing ids shows.

**Cost.** To go back to an earlier load, its agency must sign it again.

**Tests.** `an_agency_s_earlier_load_cannot_be_passed_off_as_its_present_one`, `a_later_mail_cannot_put_back_another_agency_s_earlier_load`,
`an_earlier_load_that_is_copied_into_our_folder_with_its_world_fails_the_check`.

**Attacked.** It did not protect an agency whose key is kept elsewhere ([T13](T13-key-elsewhere.md)). Marks are for one assembled world, so a whole earlier assembly passes with the last load that was signed for it.
