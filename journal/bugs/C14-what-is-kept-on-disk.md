# C14. The manual disagreed about what a gateway and a bridge keep on disk

**State:** fixed, in the manual

**Found by.** A reader of the promises.

**How it showed.** It said that a gateway "keeps nothing on disk but its folder of tokens", that "A bridge keeps nothing on disk", and that every client saves amendments.

**Fix.** The last is true, and is the better promise: without them a client finds nobody once the first servers are gone. Both pages now name the amendments. Neither program stops if it may not write.

**Tests.** None: no code changed.
