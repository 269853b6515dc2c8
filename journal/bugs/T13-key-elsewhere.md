# T13. An agency whose key is kept elsewhere did not notice its earlier load

**State:** fixed

**Found by.** A second reader, attacking the fix of [T3](T3-earlier-load.md).

**How it showed.** Fire signed two loads with `--key`. The first was copied back into its folder with its world, and `baton check` passed. It got no list of ids either.

**Cause.** The mark of [T3](T3-earlier-load.md) was kept and read only for agencies whose key is in the folder.

**Fix.** It is kept for those that have enrolled there too. `baton check` also says if no agency has, as in a folder that someone has sent.

**Cost.** None.

**Tests.** `an_agency_whose_key_is_kept_elsewhere_notices_an_earlier_load_too`, `a_check_in_a_folder_that_someone_has_sent_says_that_nothing_there_is_ours`.

**Attacked.** By reading only. Nothing was found.
