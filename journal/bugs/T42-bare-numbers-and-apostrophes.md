# T42. An event at 0930 played after 46 seconds

**State:** fixed

**Found by.** Files from GDAL, pandas and LibreOffice, tried against `89dbdb8d`.

**How it showed.** `0930` was taken for a tick, and the name `O'Hill's` became `OHills`. A spreadsheet that saved row `2.10` as `2.1` made it play again.

**Cause.** A row was read as a command line is, though it is typed in a spreadsheet.

**Fix.** A tick is written `tick 930`, and a mark inside a word is text. A row that was sent under another spelling of its number is refused. A journal from format 8 keeps the old syntax.

**Cost.** A new list must write `tick` before a tick.

**Tests.** `a_time_that_could_mean_something_else_is_refused_with_advice`, `names_keep_their_apostrophes_and_a_row_with_no_command_is_a_note`, `a_row_is_not_played_again_because_a_spreadsheet_has_shortened_its_number`, `a_list_that_format_8_began_to_play_keeps_its_meaning_and_so_does_its_branch`.

**Attacked.** See [T60](T60-what-a-workbook-shows.md) and [T61](T61-what-leniency-let-in.md). The older tests only gained `tick` before their numbers, and are as strict. The tests of a bare number and of a shortened one fail on the release for those faults.
