# G735. A first report lost its kind and label

**State:** fixed

**Found by.** A tester of the clients.

**How it showed.** A named aircraft whose next, plain position followed within 50 ms became a vehicle with no name.

**Cause.** The newer report replaced the whole statement, with the parts that count only at birth.

**Fix.** The entity stands where the newest report says. All else is from the first that came and that no waiting removal supersedes.

**Cost.** None. A first report that has ended as `unknown` no longer counts.

**Tests.** `an_entity_has_the_kind_of_its_first_report_and_the_place_of_its_newest`.
