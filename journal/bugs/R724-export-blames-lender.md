# R724. An export gave a borrower's commands to the lender

**State:** fixed

**Found by.** A tester of the operator's tools.

**How it showed.** The `applied` row of a borrower's command named the lender, and `--agency` of the borrower left it out.

**Cause.** An event with an entity took that entity's agency.

**Fix.** The agency that the event names comes first, in the row and in the filter.

**Tests.** `an_export_gives_a_borrowers_command_to_the_borrower`.
