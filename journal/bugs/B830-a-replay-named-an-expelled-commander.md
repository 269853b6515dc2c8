# B830. A replay named an expelled agency as commander

**State:** fixed

**Found by.** A tester of amendments, on real processes.

**How it showed.** While a region awaited a newcomer, a find in a replay named the expelled agency, though its heir commanded.

**Cause.** Since the fix of M501, a block may be played by a later edition than that of its seats.

**Fix.** The commander comes from the block's terms.

**Tests.** None yet, but the tester's script.
