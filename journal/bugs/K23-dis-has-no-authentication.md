# K23. Whoever reaches a DIS bridge's port makes the agency's entities

**State:** limit

**Found by.** A reader of the journal.

**Cause.** The bridge read every datagram. An Entity State PDU holds no secret.

**Fix.** It reads only those from this machine and from the one that `--send` names, or else from `--from`. Others are counted as `other_sender`, and never reach the parser.
If other machines can reach it and none is named, it does not start. So the manual's example works as it did, and a shared address needs one more option.

**What is left.** Any user of a named machine, or of the bridge's own by default, and whoever can forge such an address. Take two histories, in one of which the simulator sends a PDU, and in the other such a stranger sends the same bytes from the same address.
An unchanged simulator answers no challenge, so the bridge has the same inputs in both. Only the network can tell them apart, as a VPN does.

| weighed, and not built | why not |
| --- | --- |
| Leave it to a firewall. | That was the first verdict. It left the default open. |
| Hear every network that this machine is on. | No set-up on one network would break, but no stranger there would be kept out. |
| Tie each entity to its first sender. | A stranger could still make entities, and a simulator that restarts has another port. |
| A second process for the parser. | It would guard the key against a fault there, but could still report what it liked. |

**Cost.** A bridge that listens to several machines, a broadcast address or a group needs `--from`.

**Tests.** `test_it_is_not_open_to_every_machine_unless_it_is_told_so`, which was seen to fail without the fix, `test_only_the_named_machines_make_entities` and `unless_senders_are_named_a_third_machine_is_not_heard`.

**The answer.** Loopback stays trusted by default, since a simulator on the bridge's machine is the usual first try. The option's help, the bridge's page and the limits say so. `test_any_user_of_the_bridges_machine_is_heard_unless_the_senders_are_named` shows both sides.
