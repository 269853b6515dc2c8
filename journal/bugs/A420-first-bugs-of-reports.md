# A420 to A422. The first bugs of position reports

**State:** fixed

None was released. The tests are in `crates/client/tests/session/reports.rs`.

| | what went wrong | found by | fix | test |
| --- | --- | --- | --- | --- |
| A420 | A home forgot a key's last removal when it bound the key again. An old report, or that removal sent twice, then moved or retired the key's next entity | reading the promise against the code | a binding keeps `revives_from`, which never falls | `what_a_removal_has_overtaken_does_nothing_to_the_keys_next_entity` |
| A421 | A row failed as `unknown` long before its timeout, if the row that had superseded it had a shorter one | 23 of the simulator's first 200 seeds with reports | a statement is kept while any row waits for it | `a_row_outlasts_the_impatient_caller_of_one_that_supersedes_it` |
| A422 | Bulletins had the validity of the client's commands. If that was shorter than a round trip, every one expired | seeds 10^18 + 48 and 190 | they have a validity of their own | the same |
