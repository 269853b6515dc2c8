# G1850. A wide watch kept an entity that had been retired

**State:** fixed

**Found by.** The author of [the index](../less-than-a-region.md), who documented it. No release had it.

**How it showed.** In a watch of over 512 regions, an entity that was retired or lost its label as it arrived stayed `crossing` until its source heard the verdict, with nothing stale.
A command for an entity that is crossing applies in the tick of its arrival, so that was the usual fate of such a command.

**Cause.** Lists had no verdicts. The watch took a release for unjudged whenever it saw no later copy.

**Fix.** Lists have a mark for each border, which proves that a release is not accepted, or else that it is judged. If it is judged and there is no later copy, the gateway follows the destination for its verdict, and calls it stale until it has that.
The test is `one_that_is_retired_as_it_arrives_is_gone_at_once_and_one_that_is_refused_is_not`.
