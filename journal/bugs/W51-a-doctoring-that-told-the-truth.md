# W51. One of the witness's falsifications was sometimes true

**State:** fixed

**Found by.** `make test-witness`, which failed in 2 runs of 15 on a very busy machine.

**How it showed.** The self-test said `MISSED: keep_an_entity_in_the_region_that_it_left`.

**Cause.** The self-test was wrong. It took the first verdict in the record, and added that the region moved the entity in that tick, which must break promise 1.
But the entity patrols over the border. When the border was slow, it came back in the very tick that had the verdict, and the region then did own it. The witness was right not to complain.

**Fix.** It takes the first verdict for an entity that is with another region at the end of that tick. It demands the same complaint.

**Cost.** None.

**Tests.** The self-test. It now passes on both records that it had failed on.

**Attacked.** A second reader agreed that the old falsification could be true. The new one is always false, and so stricter.
