# T8. An open map shows a dead server as up, and a branch as its parent

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** After a server was replaced and killed, an open map said that it followed. After the gateway came back on a branch,
the map said "All regions live" over the branch's entities, under the parent's name.

**Cause.** The page asked for the world once.

**Fix.** It asks every second, and lays itself out again when the world, its servers or the role change. The log goes on if the world is the same.
It does not reload, which would run the code of whoever has the port (G8). Each of its requests names the world that it shows,
and a gateway of another world refuses it. So not even for a moment is a branch shown, or directed, under its parent's name.

**Cost.** One more request a second from each open map. The selection is lost when the servers change.

**Tests.** `test_an_open_map_follows_a_change_of_servers`,
`test_a_map_does_not_show_another_world_under_the_old_name`,
`test_a_map_takes_nothing_from_another_world_before_it_has_learnt_of_it`.

**Attacked.** Its changed test is stricter than before. An impostor on the port could still show a made-up world ([G35](G35-impostors-answers.md)).
