# R800. An export named the lender as commander

**State:** fixed

**Found by.** A tester of the operator's tools, on real processes.

**How it showed.** No column named a lent engine's borrower, and `--agency` of the borrower gave no rows. `custody` began with "commanded by" the lender.

**Cause.** The documents called an entity's agency "who commands it", which loans and heirs have made false.

**Fix.** The last column is `commander`, by the edition of that tick, and `--agency` chooses by both. `agency` keeps its values, on which programs and loads rely, and is now described as "whose" it is.
`custody` names the borrower at the recording's end. Dropping its words "commanded by" broke a program that follows format 9's manual. Its heirs are [R903](R903-custody-named-an-expelled-commander.md).

**Tests.** `an_export_gives_a_borrowers_command_to_the_borrower`.
