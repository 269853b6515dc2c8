# B3151. The TAK bridge erased tags that people had had confirmed

**State:** open in part

**Found by.** A tester of the connectors.

**How it showed.** Staff tagged 1,000 fires while the bridge dialled again. Between 10 and 20 of those tags were replaced by `unconfirmed` alone.

**Cause.** A command gives an entity's whole list of tags. The bridge read the list, and sent it back some ticks later with its own tag added or taken off.

**Fix.** The bridge follows the region's blocks from the tick of its reading to that of its command, and so sees exactly which list the command replaced, even within one tick. If that is not the list that it read, it gives those tags back, unless somebody has given another list since. That command is checked in the same way. It no longer reads tags from a region that is behind.

**Other options.** Reading the entity at the tick before the command would miss a list that was given earlier in the same tick. Only the region can prevent the loss, by refusing a write that another has overtaken.

**Left.** A list that is given between the bridge's reading and its command is missing until the bridge's next search: about a second, and up to 30 s with very many entities. It is lost for good in these cases:

- The bridge is stopped or killed before it has given the list back, or its command applies after its death.
- Somebody reads the shortened list in that time, and writes it back with a change.
- The entity crosses a border between the reading and the command, and the list is given beyond that border.
- The region's blocks cannot be read within the timeout, which the bridge logs, or the command's outcome stays unknown.

**Cost.** One subscription to each region in which tags change, for as long as the commands take.

**Tests.** `test_tags_that_are_given_while_the_bridge_adds_its_own_are_kept` failed without the fix. `erased_tags_are_given_back_unless_somebody_has_given_others_since` has the rule. `test_a_tag_is_never_missing_while_the_bridge_adds_its_own` is expected to fail.
