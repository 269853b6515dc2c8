# R6. A command that was dated just before an outage was heard of waited out the whole outage

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** In simulator seeds 10001048991 and 10001090101 a command waited for a tick of the time that had been given up, and later commands for its entity waited behind it.

**Cause.** The client gave commands up only if it had sent one for a tick that far ahead. This one had been dated, and had not had its turn.

**Fix.** Dating a command counts as sending it does.

**Cost.** None.

**Tests.** `a_command_that_was_dated_in_time_that_is_given_up_and_not_yet_sent_holds_up_no_other`.

**Attacked.** Read with commands that are dated at once and those that are dated later. Nothing was found.
