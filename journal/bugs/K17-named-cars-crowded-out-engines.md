# K17. A sample crowded engines out with their own agency's named cars

**State:** fixed up to 32 sorts and among number plates, and open beyond

**Found by.** A reader of the journal.

**Cause.** They were of one class.

**Fix.** Within an agency's share for a kind, up to 32 sorts take turns. A sort is a type, or else the letters that begin a name. No agency's share grows by it.

Of over 32 sorts, types come first, and then the longest words. Each number plate is a sort of its own, but begins with few letters.
A word is measured in letters, and a character of over two bytes, as in Chinese, counts as three. While it was measured in bytes, a Greek plate was as long as "Engine", and a sample kept 2 of 20 engines among 5,000 such plates. It now keeps all.

**What is left.** "ENG 7" or "АЦ 7" among plates such as "ABC 123", or "Engine 7" among a thousand surnames. With more sorts than places, any sample leaves some sort out, and nothing but a type or a priority says which matter.
To prefer the largest sorts would keep twenty engines among plates, but always lose them among 32 fleets of fifty.

**Cost.** A hash and two look-ups for each named entity that is offered, which was not timed.

**Tests.** `test_a_sample_keeps_engines_among_their_own_agencys_named_cars`. `test_a_sample_keeps_engines_among_cars_that_are_named_by_number_plates` had 6 of 20 engines before longer words came first. Its case with Greek plates was seen to fail with a length in bytes, and that with "ENG" is expected to fail.
