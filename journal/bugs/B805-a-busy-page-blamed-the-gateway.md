# B805. A busy page said that the gateway had stopped answering

**State:** fixed

**Found by.** A tester of the map, in Chromium.

**How it showed.** The log said so just after the page had loaded, on a busy machine.

**Cause.** The timer for silence ran out while the page drew, and fired before the answer was read.

**Fix.** The three seconds are counted in six steps, and a busy spell costs only one. Two steps were tried first, and failed on a busy machine when the spell fell in the second.

**Cost.** A page that draws very slowly notices real silence later.

**Tests.** `freshness.test.ts`, in made-up time. In Chromium a busy loop of 5 s showed the fault.
