# T1000. Other programs' lists of tags were garbled

**State:** fixed

**Found by.** A tester of the operator's tools, on real processes.

**How it showed.** numpy's `['a' 'b']`, DuckDB's `[a, b]`, GDAL's `(2:a,b)` and PostgreSQL's `{a,b}` loaded with brackets or quotation marks in their tags, so `--tag a` found nothing.

**Cause.** [T901](T901-more-ordinary-files.md) read one spelling, and took any other for plain text.

**Fix.** A cell that is wholly in one pair of brackets is read as a list, or refused.

**Cost.** A single tag that is meant to be `[a]` or `{a}` loses its brackets. `(a)` keeps them, since no program writes a list so.

**Tests.** `a_list_of_tags_is_read_as_each_program_prints_it`. It was seen to fail without the fix.
