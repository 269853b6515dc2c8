# K33. Allowances do not follow the seats

**State:** open

**Found by.** Reading the documents' own limits.

**How it shows.** In a test of the regions, two patches come to have the same servers, and still lend an agency more than one allowance. What an agency can cost a seat of the council also grows with the world ([M240](M240-a-dead-group-cut-off-the-lease.md)).

**Cause.** Neighbours must agree on their patch's tree, and adopt at different ticks. So the patches stay the charter's.

**Fix.** None was built. Claims would have to name the edition of their tree, and a region count both trees until its neighbours have adopted.

**Test.** `regions_that_have_come_to_have_the_same_servers_share_one_allowance` is expected to fail.
