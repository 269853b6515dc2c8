# Standbys

## The problem

Among 800 servers one is nearly always dead. If a mate then reboots with no second store, it is doubtful beside a seat that cannot vote, and the group halts until an operator runs `trust-disk` ([K40](bugs/K40-a-power-cut-with-a-dead-mate.md)).
Replacing the dead server took two agencies' operators, so it stayed dead for hours.

## The rule

A server that is listed and has no seat is a standby. It may sign one kind of bill, a *takeover*: all the seats of one server of its own agency pass to it. The rest is the usual [change of seats](amendments.md).

| who | what it does | why |
| --- | --- | --- |
| A mate | It counts the time in which its groups commit and it gets no heartbeat. After `standby_s` it signs that each second, for this edition and the present time, if it has the regions' history. | A halt, or a pause in which it fell silent, is not held against a server, and a leaver's replicas are deleted. |
| The standby | It hears the council and its own agency. It waits as long, and begins again whenever it misses the council or many of its agency. It then links to the mates, and sends the council their word and closings. | A dark site comes back, and some of its servers boot late. Only the agency's own standbys are at stake, so nobody else need check this. |
| A seat of the council | It keeps the bill while f+1 of each group have spoken within 30 s. | A thief of the standby's key can neither choose a group nor save up words. |
| Every reader | It checks the signatures, and that the amendment holds nothing else. | Retired keys of a council cannot make one up. |

**Drafts.** An amendment names the edition that it amends, so each takeover would void all that agencies were signing, an expulsion of the standby's agency too.
Each edition now lists the names that a draft may bear, and a takeover keeps those of the edition before. The submitter puts the draft on the newest edition, with a last clause that says for which one it was signed.
Any other amendment ends the list, so a draft is enacted once and never after a rival. Clauses name seats and a takeover adds no server, so they mean what they did. One that would seat the retired server is refused.

**Links.** A server with no seat used to dial every seated one, and be turned away every 2 s. It now does so only while it hears no quorum of the council, since it may then have missed its own seating.

P7 said: "Nor can it change the agencies, the servers, the quotas or the clock alone." It now excepts a takeover, which also takes the word of f+1 other agencies' servers.

## Options

None of these was built.

| option | why not |
| --- | --- |
| The council chooses the standby, by whom each seat hears | A hostile standby speaks to some seats only, and each of their rounds fails. A signed bill is valid for all alike. |
| The mates' word goes through the council | A seat is linked to one server of each group, so it takes two more hops. |
| The standby holds back if servers fell silent together | It cannot tell that after its own restart. |
| Hold back if more servers are silent than there are standbys | A standby that is listed for three dead servers would do nothing, and say nothing. |
| Try a draft's signatures against each earlier edition | A false signature would cost one check for every takeover. |
| The standby catches up before the council enacts | It needs learners that no edition names, in every replica, link and share. The seat that it takes is dead, so an unready standby costs its group nothing. |

## Limits

- A standby that asks and then stalls holds up later changes of its groups for `newcomer_ticks`, once for each standby.
- An agency with one server cannot tell its site's outage from a death, and an agency with four dead servers is taken for dark.
- A server that sends heartbeats and does not vote is not replaced.
- A mate or standby that restarts begins its wait again.
- `move`, `relocate` and `expel` choose the idlest servers, which are the standbys. A spare of format 10 was added for just that, so they still do, and the signers are shown each standby that is used up.

`replace` and `admit` later came to use the same bill: see [successors](successors.md).

## Checks

[The model](../lab/spec/src/takeover.rs) finds a counter-example for each of seven rules that is left out. It is sound in 87,808 states, and in 97,776 with a stolen key. `crates/server/tests/node/standbys.rs` plays them on servers in made-up time, and the simulator's seeds from 2.5×10^12 play takeovers in storms.

On real processes, with a wait of 8 s, a dead server was followed by a mate's reboot, a mate's power cut, or a power cut of another agency's whole site. Each had halted a group until `trust-disk`. Every group now served within 0.4 s of the restart, in one run of each.

## A second reader's trials

| trial | result |
| --- | --- |
| A standby sends evidence, votes or news of the clock to a server that it watches | **It was served like a neighbour,** where a server with no seat had got nothing done. Now only its greetings and bills are read. |
| `baton clock` with a standby running | **Each change waited a second in vain** for the standby to hear of it. It is no longer asked. |
| `amend draft FILE add-server AGENCY ADDRESS --agency NAME` | **The option was refused,** and is now taken. |
| An expulsion is proposed, and the expelled agency's standby takes over before it is approved | It was enacted on real processes, and every group became whole. **It used up three other agencies' standbys without a word,** and now says so. |
| A world of format 10 with a running spare is upgraded, and a region is then moved to the spare | It was shown as a standby, took nothing unasked, and got the seat. |
| A standby dies as its takeover is enacted, in or outside the council | The next amendment is enacted within 35 s, and its group adopts both after `newcomer_ticks`. Until then that group's members cannot be changed (C621). |
| A draft of three steps with a takeover before any of them; a server that was only cut off and returns; f = 2 beside another dead server | All held, in made-up time. |

The cost with 800 servers and 72 standbys was worked out, and not measured. Each server sends its agency's six standbys a heartbeat every 193 ms, which is 31 a second, and each seat of the council sends 370.
While standbys hear no quorum of the council they dial all 800, so each server then turns away up to 36 handshakes a second.
