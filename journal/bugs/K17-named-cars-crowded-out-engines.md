# K17. A sample crowded engines out with their own agency's named cars

**State:** fixed up to 32 sorts and among number plates, and open beyond

**Found by.** A reader of the journal.

**Cause.** They were of one class.

**Fix.** Within an agency's share for a kind, up to 32 sorts take turns. A sort is a type, or else the letters that begin a name. No agency's share grows by it.

Of over 32 sorts, types come first, and then the longest words. Each number plate is a sort of its own, but begins with few letters.

**What is left.** "ENG 7" among plates such as "ABC 123", or "Engine 7" among a thousand surnames. With more sorts than places, any sample leaves some sort out, and nothing but a type or a priority says which matter.
To prefer the largest sorts would keep twenty engines among plates, but always lose them among 32 fleets of fifty.

**Cost.** A hash and two look-ups for each named entity that is offered, which was not timed.

**Tried, and withdrawn.** To count 1 for a character of up to two bytes, and 3 for a longer one. The test's Greek plates then passed, but in a tester's case only 7 of 20 engines were kept, against 1. And among Latin plates, engines named "АЦ-40" fell from 20 to 1.

**Tests.** `test_a_sample_keeps_engines_among_their_own_agencys_named_cars`. `test_a_sample_keeps_engines_among_cars_that_are_named_by_number_plates` had 6 of 20 engines before longer words came first. Its case with "ENG" is expected to fail.
