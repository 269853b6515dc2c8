# A451. A name could be dropped from a load, or match no filter

**State:** fixed, before any release had it

**Found by.** Writing samples again as people and spreadsheets save them, each with one change. Loads, lists and scenarios were played on real servers. These are the counts before the fixes.

| file | variants | as expected | rightly different | refused, with the cause | wrong |
| --- | --- | --- | --- | --- | --- |
| a load with `name`, `type`, `priority` and `tags` | 66 | 38 | 8 | 16 | 4 |
| an event list with names and degrees | 57 | 40 | 8 | 8 | 1 |
| a scenario | 30 | 18 | 3 | 9 | 0 |
| a token | 10 | 9 | 0 | 1 | 0 |

None crashed. A token with a byte order mark, made by hand, was refused for its characters.

The founding file of `baton upgrade` is binary, so it was damaged by hand. Eight copies that were cut, or saved as text, were refused as damaged. Of 855 with one bit flipped, 842 were refused,
12 showed another id, which agencies compare before they sign, and one gave the same output.

**How it showed.** A name with a NUL or a colour code in it was loaded as no name. One with decomposed accents or a curly apostrophe was kept so, and did not match the same name as it is usually typed.

**Cause.** A row with no attributes had its name read as attributes are, where bytes that are not text are no error. Names were compared by letter case alone.

**Fix.** Such a row is refused. Filters and event lists compare `folded` text. A name is still stored as it was given, so that no replica depends on Unicode's tables. Tokens are read as other text files are.

**Cost.** One more library, and a copy of each name that is not ASCII in a search.

**Tests.** `a_label_is_read_apart_from_the_attributes`, `a_name_matches_however_its_accents_and_apostrophes_were_typed` and `a_token_may_be_saved_with_a_byte_order_mark`.
