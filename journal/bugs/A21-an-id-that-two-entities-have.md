# A21. Nobody could say which of two live entities an id means

**State:** fixed in part

**How it showed.** An agency that retired a forgery could take the real entity instead, in another region or just after it was restored. And an event list's player that was killed sent a retirement again, to another region, and retired both.

**Cause.** A command named an id and nothing else. No rule can pick the real one, since more than f colluders can copy any entity exactly. Only the agency can know which it means.

**Fix.** A retirement can name the region, tick and hops at which its sender saw the entity (`RetireSeen`), in the command line, event lists, the gateway and Python. Each region knows since when each entity has been live in it,
and takes only one that has been since that tick. Region and hops alone were tried first, and failed: colluders can choose the hops that the real one will arrive with. The hops stay, to catch a user who names a row that is set aside.
The command goes to that region alone, which remembers its answer like a spawn's.

A restarted player does not resend a plain retirement until the old copies have expired and every region has been read for their answer.

**What is left.** A search, a watch's table and a command that gives only the id reach one of the two. `Session::send_numbered` cannot tell a first sending from a second, so another program that resends a plain `Retire` must do as the player does.

**Cost.** A new action and a new rejection. Four bytes for each entity, in memory and in checkpoints. A `retire` row that was under way when its player stopped takes 200 ticks longer unless it had applied, and waits while any region is halted.
If the servers have dropped those blocks and there is no recording, it ends as `unknown` even if it never left.

**Tests.** `a_retirement_that_is_meant_for_a_forgery_does_not_take_the_entity_that_is_restored`, `a_retirement_that_is_meant_for_a_forgery_does_not_take_an_entity_with_the_same_hops`,
`a_retirement_of_the_forgery_leaves_the_real_entity_wherever_the_client_last_saw_that`, `a_retirement_of_the_forgery_may_be_sent_again_after_a_restart`, `a_retirement_can_say_which_of_two_entities_it_means`,
`a_player_that_was_killed_retires_no_second_entity_with_the_same_id`, `a_retirement_that_never_left_an_earlier_run_applies_after_a_later_row`. Expected to fail: `a_retirement_that_an_earlier_run_had_sent_retires_no_second_entity`.

**Attacked.** A `RetireSeen` broke the order of one client's commands for an entity: [A40](A40-a-named-retirement-out-of-order.md). By reading, `live_since` survives a checkpoint, an undone tick and a change to the entity,
and a branch starts it at its first tick. The audit checks the id and region of a `RetireSeen`, but not its tick or hops, and neither the simulator nor the outside check sends one.

**Seen from outside.** The player's wait also follows an outage, since it then sends its unanswered rows again. With seed 200 and `--only slow_outage`, the witness of `b7cb232` ended about 140 ticks after such a `retire` row was due,
found it still `sent`, and reported promise 53 broken. The wait is 200 ticks. It could be spared whenever only one entity has the id, which takes a search that lists every holder.
