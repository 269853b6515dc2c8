# G3308. One call with a distant first tick blocked all of a gateway's writes to a region

**State:** fixed

**Found by.** A tester who checked histories of writes that are given up.

**How it showed.** For 36 s after an outage, other callers' writes for another entity were all `unknown`.

**Cause.** A list stopped at the first command that was not valid yet, supposing that all behind it were newer. A first tick makes that untrue. And a given-up command stayed at the head of its queue.

**Fix.** A list passes over a queue that its caller has put off. A given-up command that is still before its first tick ends as soon as another waits behind it.

**Cost.** Each send looks once at each queue that is put off.

**Tests.** `a_command_that_waits_for_its_first_tick_holds_up_no_other_entitys` and `commands_that_are_given_up_before_their_first_tick_hold_up_none_and_never_apply`.
