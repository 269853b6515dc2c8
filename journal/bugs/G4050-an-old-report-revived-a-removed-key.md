# G4050. An old report gave a removed key a new entity

**State:** fixed

**Found by.** The simulator, in seed 1000000000004050291, once [the head start](../head-start.md) had moved its timing.

**How it showed.** One client's removal of a key at tick 150 was confirmed. Another client's report from tick 145 then made the key a new entity, and was confirmed too.

**Cause.** The second client had looked the key up before the removal, and had reports from ticks 145 and 151 waiting. It bound the key for the newer one, as it may.
The home's reply told of the removal, but a client took no notice of that when the id was its own. The newer report then timed out, and the older one made the entity.

**Fix.** That reply supersedes the reports from before the removal, as every other reply of the home does.

**Cost.** None.

**Tests.** `a_report_from_before_another_clients_removal_makes_no_entity_in_the_place_of_a_newer_one`.
