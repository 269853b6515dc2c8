# G801. A tolerance left out a late report, though the last one had run out

**State:** fixed

**Found by.** A tester of reports.

**How it showed.** A feed was 15 s late. A report with a tolerance of 1 m was left out, and its truck stood 80 m short.

**Cause.** The two reports were compared at the newer one's tick, and as if neither ever ran out.

**Fix.** They are compared now and a second later, each with its 15 s of motion.

**Cost.** A late feed has fewer reports left out.

**Tests.** `a_late_report_is_sent_if_the_last_one_puts_its_entity_elsewhere_by_now`.
