# B3642. The map can flicker for good between entities and density

**State:** open

**Found by.** A tester of the map, in Chromium, at format 11.

**How it showed.** A world was made with `baton init wide --origin 150.1,-33.5 --population 30000 --grid 10x8 --servers 8`, and opened at 1280 by 800 with `&12.3/-33.4406/150.1538`. It flipped six times a second.

**Cause.** The density's legend takes two rows, which shrinks the map to under 64 regions. `showsEntities` in `web/src/model/picture.ts` has no hysteresis.

**Proposed fix.** Add hysteresis, and keep the legend from resizing the map.

**Tests.** None. It depends on the legend's height in the browser's fonts, and on a large world.
