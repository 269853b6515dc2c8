# G708. One agency's priorities pushed another below its share of a large sample

**State:** fixed

**Found by.** A tester of the clients and the gateway.

**How it showed.** Two agencies had 12,000 people each, and one called all its own critical. In a sample of 10,000 the other kept 1,000, and not 2,500.

**Cause.** Shares were filled only from what classes get by turns, which is at most 1,000 each.

**Fix.** A sample keeps a reserve for each agency, and makes up its share from that.

**Cost.** While a sample is drawn it holds up to half its limit more for each agency. The time was not measured.

**Tests.** `an_agency_keeps_half_of_its_share_of_a_large_sample_too`.
