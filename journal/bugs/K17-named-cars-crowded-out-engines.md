# K17. A sample crowded engines out with their own agency's named cars

**State:** fixed up to 32 sorts, and open beyond

**Found by.** A reader of the journal.

**Cause.** They were of one class.

**Fix.** Within an agency's share for a kind, up to 32 sorts take turns. A sort is a type, or else the letters that begin a name. No agency's share grows by it.

**What is left.** With over 32 sorts, types come first, and the rest go by their hashes. Among cars that are named by number plates, each is a sort, and a sample of 300 had 1 of 20 engines with no type. Nothing but a type or a priority says which of a thousand rare names matter.

**Cost.** A hash and two look-ups for each named entity that is offered, which was not timed.

**Tests.** `test_a_sample_keeps_engines_among_their_own_agencys_named_cars`. `test_a_sample_keeps_engines_among_cars_that_are_named_by_number_plates` is expected to fail.
