# G734. A spawn with a key overtook its client's retirement

**State:** fixed

**Found by.** A tester of the clients.

**How it showed.** One batch retired 200 engines and spawned their keys afresh. All 400 were `applied`, and up to 123 keys had no entity. A retirement could also overtake a spawn, which then made an entity.

**Cause.** Retirements go through the commander, and spawns with a key through the reporter. Nothing ordered the two, and the gateway handed a spawn over only when it awaited its answer.

**Fix.** The gateway hands each over in its batch's order, and the reporter notes the client's retirements (`reporting/retirements.rs`). A spawn does not take an entity for an answer while an earlier retirement of it is open.
A spawn whose entity a later retirement has taken is answered with that entity, by the retirement's block.

**Not taken.** Holding each retirement until all earlier spawns are answered. Only the home knows a key's id, so one halted home would have stopped retirements everywhere.

**Cost.** Such a spawn waits for the retirement. A gateway that cannot learn the time answers a spawn with a key as `unknown`, like any command, and no longer as `unavailable`.

**Tests.** `a_spawn_does_not_overtake_the_retirement_of_its_keys_entity` and `a_retirement_does_not_overtake_a_spawn_of_its_entitys_key`.
