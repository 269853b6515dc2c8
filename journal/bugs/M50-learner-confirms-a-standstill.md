# M50. While seats changed hands, a running world could be called interrupted

**State:** fixed

**Found by.** A second reader, attacking the fixes of [M25](M25-resume-during-amendment.md) and [O11](O11-outdated-pause.md).

**How it showed.** A client was cut off with a newcomer and one other honest server, and both took the split for an outage. A liar agreed with them, while it went on committing with the leaver and the fourth server.
The client refused a command as `interrupted`. A missed resume would give `paused` in the same way. The command was not sent, so only the reason was false.

**Cause.** The client counted a quorum of the newest roster, though the old one was still making the blocks, as in [M25](M25-resume-during-amendment.md).

**Fix.** Unless the client has seen the new roster commit, a newcomer counts only once it has said that its region has adopted that roster. It is asked along with the time.
Without it, the quorum is of servers that are in both rosters.

**Cost.** If a newcomer has yet to take its seat and another server is down, a command in a true pause waits two seconds, and is then refused because the region may be running.

**Tests.** `a_newcomer_a_liar_and_a_laggard_cannot_have_a_running_world_called_interrupted`.

**Attacked.** A second reader, by reading alone, tried a newcomer that lies about its seat, and several newcomers at f = 2. Any quorum that is counted still has f + 1 honest servers
of the old roster, which then cannot commit, or else an honest newcomer that has seen it end. Nothing was found.
