# G105. Rows played by themselves if their cue column was misspelt

**State:** fixed

**Found by.** Not recorded.

**How it showed.** An event list named its column `cues`. The list passed its check, and each row that had a time was to be played then, with no controller's word.

**Cause.** `cue` is optional, and other columns are ignored, since a real list has many of its own.

**Fix.** A list with no `cue` is refused if a column with a name like it says yes. Such a name is one slip of the keys away, or has the word in it, as `on cue` does. `rescue` does not.

**Cost.** A list whose own column `due` or `cut` says yes needs an empty `cue` column too, and the message says so. A column with quite another name, such as `hold`, is still ignored.

**Tests.** `a_misspelt_cue_column_does_not_let_its_rows_play_by_themselves`.

**Attacked.** Columns such as `done` and `use` pass, and `due`, `cut` or `Sue` with a tick in them are refused with advice that works. A column that is named twice was passed over ([G116](G116-a-column-named-twice.md)).
A misspelt column that says yes in another way, such as `1`, is still ignored.
