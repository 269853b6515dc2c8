# G69. `/v1/cot` left out a region that it could not reach, and did not say so

**State:** fixed

**Found by.** Not recorded.

**How it showed.** With a group down, `/v1/cot` answered 200 without that region's entities. With all of them down it was `<events></events>`, as for an empty world.

**Cause.** Only an event can be marked as stale, and a region that has never been loaded has none.

**Fix.** The document names such regions, as `<events stale="1 3">`. A stream has no such place, and needs none: it claims nothing about what it has not sent.

**Cost.** None.

**Tests.** `test_cursor_on_target_over_http_names_the_regions_that_it_cannot_reach`.

**Attacked.** By reading only. The attribute is well-formed XML, and the streams that TAK reads have no `<events>` and are unchanged. The witness does not read `/v1/cot`.
