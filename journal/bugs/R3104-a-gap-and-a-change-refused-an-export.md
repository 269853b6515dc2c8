# R3104. A gap and one later reconfiguration stop `export` and `report`

**State:** fixed

**Found by.** A tester of the operator's tools, on real processes.

**How it showed.** A recording lacked a middle part, and a region was moved later. For another agency, `export` and `report` wrote nothing: "the recording does not reach tick 60 in every region".

**Cause.** The last block of a changed group is believed only if another follows it. Only the recording's last stretch was cut to what can be believed, and readers went on to the end of each earlier one.

**Fix.** A timeline cuts every stretch, and counts the rest as part of the gap.

**Cost.** To open a recording that has gaps and changed groups reads those groups' last blocks before each gap.

**Left.** A stretch of which nothing can be believed is still refused, with advice. What a recorder signed with its agency's earlier key is not believed, since that may have leaked.

**Tests.** `the_last_block_before_a_gap_is_part_of_the_gap_if_retired_keys_could_have_made_it`.
