# G234. The map hid things, or said what was no longer so

**State:** fixed

| how it showed | fix |
| --- | --- |
| A closed region looked open, there and in `baton status` | Replicas report the closure, and more than f must agree. Those whom it refuses have a colour of their own |
| A dead server put no region at risk, and could be shown as its leader | The tag has how many vote, and no leader that does not answer |
| The log said nothing of a silent gateway, and blamed the servers for a frozen one | It tells of the gateway. A survey that has taken twice its time is made again |
| An entity had no card while the region that it had left was down. Old handoffs vanished | The entity and its handoffs are asked for apart, and the card says why any are missing |
| A clock's error hid a planned pause. Buttons upset a plan, or resumed at 5×, with no warning | The error ends with the next change. A button asks first, and names its speed |
| A backdrop's road of another class was not drawn, and a camera outside the world showed nothing | It is a road, and the camera goes to the world |
| Start failed in a world of `baton init` | The gateway signs with the keys that `baton clock` would use |

**Those keys.** The control token of such a gateway now directs the clock alone, as whoever can read that folder always could. The keys sign only within
[the limits of countersigning](../countersigning.md), and never a command. `--agency` or `--key` keeps a gateway to one key, so a service is not affected.

**Tests.** `tests/test_map_truths.py`, `one_liar_can_neither_show_a_closure_nor_hide_one`, `a_survey_in_which_the_gateway_was_frozen_is_made_again`.

**Attacked.** With f = 1 and 2, f dead servers stopped the buttons: [G261](G261-one-dead-server-and-the-buttons.md).
