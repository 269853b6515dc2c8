# C622. Shapes count as entities

**State:** open

**Found by.** A reader, on real processes.

**How it showed.** With three vehicles and one zone, the map's header and the audit said 5 entities, and a snapshot 3. A branch with one person and four large shapes said 893.

**Cause.** Shapes are kept in entities. Readers of entities leave those out, but a server knows nothing of shapes, and its status gives only a total.

**Tests.** `status_counts_no_shape_among_the_entities`, which is expected to fail.
