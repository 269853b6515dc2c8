# The council orders amendments

## The problem

Region 0, the clerk, put amendments in order. So none could be enacted in a pause, or while that region was halted, and the world had two logs of its own affairs.
A bill travelled whole in the clerk's block, with a commit of about 1 KB for each region whose seats changed again. A server with 196 regions could not be replaced twice ([M148](bugs/M148-a-second-replacement-too-large.md)).

## The design

An entry of [the council](council.md) may hold one **act**: an amendment, its signatures, and the height and tick of each closing. That entry with its certificate is the amendment's proof.

- **Only the council of the amended edition may enact.** A reader checks each amendment against the edition before, and an older council's keys may have leaked. So the next amendment waits for the handover.
- **The entry holds the act whole, and not its hash.** A seat's lock is then all that a power cut must keep. With a hash, a liar could hold the only certificate, and the honest seats would decide again an entry whose bill they had lost.
- **A seat prevotes only an act that it has checked,** and sends its colleagues the bill that it would propose. It keeps one bill for each sender. No agency signs the closings, so one client could otherwise give each seat its own version, fail every round, and stop the clock too.

A later kind of motion, such as admitting an agency or changing a quota, is one more `Clause`. The council never looks inside an amendment.

## The closings

| option | for 900 regions | why not |
| --- | --- | --- |
| A larger limit. | 900 KB in every amendment file, recording and greeting | A client's frame is 1 MB, and f = 2 passes that. |
| The council only vouches that each change is over. | nothing | A replica with an empty disk must not vote below a closing's height, and would not know it. |
| **The seats check the commits, which come in parts. The entry keeps 12 bytes of each.** | under 18 KB | Built. |

The price is that readers take the council's word for a closing. Its quorum could already enact two amendments of one number.

## Worlds of format 8

A clerk's record is read as it is, in worlds of that format only. The council's record begins with two bytes that no clerk's can.

A world may have stopped with an enacting block only locked, though somebody has its certificate. The council could then give that number to a rival.
Letting region 0 finish the block first would have needed a running clock. So the founding enacts the bill of the highest lock on the disks that it has read. Those are 2f+1 of the group, and so hold any block that was committed.
A replica executes an enacting block only if its bill has been enacted so. A lock on a disk that comes late therefore leads to no second certificate.

The regions of such a world begin to share chains by an amendment that holds only `Clause::Crews`. Each seat has that bill by itself, and it needs no signature.
At first `baton amend status` then showed a number that no agency had signed, and an upgraded world that was paused was not whole. The check of stored worlds refused that.
It now reports on the last signed amendment, and names the council's own beside it.

## On real processes

Four agencies, on a busy machine, once each. Every run ended with the right count of entities.

| tried | outcome |
| --- | --- |
| A dead server replaced in a pause | `submit --no-wait` took 0.06 s. The council changed hands in the pause, and the regions in one `step 20`. |
| Eight replacements, with two or all four servers killed within 12 ms of the submission | Each was enacted, and whole in about 1 s from its newcomer's start. At the kill, 0, 2 or 4 disks had its file. |
| Two replacements in a group with 324 regions | The second amendment's file has 6,465 bytes. |

## Not built: a region's seat in a pause

In a pause the council enacts, changes its own seats and lets a lost disk rejoin it. A region still needs a block for either, and so a `step`. Three ways were worked out on paper.

| way | what stands against it |
| --- | --- |
| The council commits the nonce for the regions too. | That shows only that the server never voted above the next two heights. It may have missed the pause, and prevoted at the next. If it sat those out, two new disks in one pause would halt their group for good. |
| 2f+1 mates move to a round that the server cannot have reached, and sign that they hold no lock. The server votes from that round on. | It needs a new signed word, a bound on the rounds that a liar can ask for, a rule for a prevote that was cast ahead, and a model. And it changes no seat, since adopting is a block. |
| Blocks with no tick. | It does both, and asks little of consensus. But the store, subscriptions, clients and recordings all find blocks by their ticks, and promise 40 says that nothing commits in a pause. |

The third is the one to build.

## Tests that changed

| old | now | why it is as strict |
| --- | --- | --- |
| `only_the_clerks_certified_block_enacts_a_bill` | `only_the_clerks_certified_block_enacted_a_bill_and_only_in_format_8`, and one for the council | The same three forgeries, on format 8's bytes. |
| `a_second_server_of_a_group_with_a_hundred_regions_can_be_replaced` | `a_second_server_can_be_replaced_however_many_regions_its_group_has` | It was the control of that expected failure, which passes with 900. |
| `a_pause_that_only_a_liar_has_seen_carried_outlasts_an_amendment_that_replaces_the_liar` | the same | The same faults and outcome. The bill can no longer overtake the pause, and the test asserts that. |
| Two tests of `amend submit`'s exit code 3, which paused the world | the same | A pause no longer holds a bill up, so they stop two servers. |
| `status_reaches_servers_that_have_moved_though_its_folder_lacks_the_amendments` compared two saved files byte for byte. | It compares their bills. | Two servers may hold the votes of different quorums. |
| The simulator took a wiped server for sound once it voted in all the seats that it knew of. | It must also know which council sits. | It miscounted its own faults. In seed 2000000000011 a wiped leaver had the amendments and no entry yet, so it knew of no seat. A second disk of that council was then wiped, which is more than f. |

### A second reader's verdicts

| test | verdict |
| --- | --- |
| The count of sound seats | **Sound: the old count was wrong.** Two wiped seats of the sitting council are more than f. No limit or demand changed, and a wiped server is only held faulty until it has an entry of that council. 149 seeds with amendments still had 217 wipes and 412 changes of council. Operators have the same guard, since `amend status` is not whole until the council has moved. |
| The clerk's forgeries | **Weaker, and mended.** It no longer asserted that a refused record leaves the edition as it was. |
| 100 regions, now 900 | Stricter. |
| The pause and the replaced liar | As strict: the faults and the last assertions are the same. The state that it used to pass through can no longer arise. |
| Exit code 3 of a bill that may yet be enacted | As strict, with the same codes and words. |
| Exit code 3 of one that cannot be sent again | The same. |
| The saved amendment | **Weaker, and mended.** Any proof would have passed. The folder's amendments must now verify. |
| Not listed: the simulator's `check_adopted` | **Weaker, and mended.** A clerk that had not adopted needed a dead or lying newcomer as its excuse. A council that had not moved needed none, so a bill could wait for ever. It now needs the same excuse. None of 270 seeds with amendments failed by that. |
