# Directing from the map

**The problem.** A trial in Chromium found that the map could show an evacuation, but not direct one. It had no names, counts by zone, orders or base map, and on a tablet a card opened below the screen.

Of the options below, only those that were chosen or are said to have been tried were built. All drawing was in software, so no frame rate is known.

## What a page asks for

Lithgow's 10,000 residents and 82 zones, all on the screen. The 82 counts on the page equalled Shapely's from a snapshot, with everyone standing still.

| request | bytes | how often |
| --- | --- | --- |
| the view | 300,000 | 4 a second |
| names: a sample of 600 entities as GeoJSON | 296,000 | every 2 s, unless names are off |
| shapes | 2,709,000 at first, then 51,000 | 1 a second |
| counts | 6,200 | 1 a second, if there is a polygon |

**Names** come from the gateway's sample, which already gives each agency's few engines their turn among many cars. Names in the binary view would be sent four times a second.
A class with 40 or more in the sample is a crowd, and gets none. With over 15 crowded classes in view, each has under 40, and some of them are named too, up to 80 in all.

**Trends** are kept in the page, so the gateway stores nothing, and a reload loses them. A stale count is left out: a region that was still loading would look like a rush of arrivals.

**Shapes** are drawn by MapLibre, which redraws only when the camera moves, and not by deck.gl, which would draw 68,000 points in every frame. The cost is that they lie under the entities and the density.

## The base map

| option | verdict |
| --- | --- |
| The gateway unpacks tiles | A reader of the format in Rust, for what the browser's library does anyway |
| Protomaps' own style | It fits one schema, and needs glyphs and sprites from somewhere |
| **The gateway serves ranges of the file, and one style goes by layers' names and features' classes** | chosen: the backdrop shares the style, and MapLibre draws the letters from the page's font |

It was tried with files from GDAL, among them Lithgow's 51,178 roads, and not with a download of Protomaps or OpenMapTiles. The first drew nothing, because the format's Python converter leaves the list of layers inside the metadata's `json`.
The library's usual cache keeps failures, and MapLibre asks for a tile once. So the page uses the other cache and asks again itself, or a wall would keep holes after a restart.

## What was tried and changed

- A lasting link for walls was added to the gateway's file of links, and taken out again: a test requires that file to hold no lasting token. The printed link still ends with its gateway, [on purpose](gateway-tls.md), and a wall uses https.
- The page first waited for the base map before it showed anything. A bad file would have taken the whole map with it, so it now comes afterwards.
- From far off, one small zone's tag covered all of Lithgow, and read as the town's count. A shape now needs room for its tag.
- A trend's line was scaled to its own range, so 9 leaving a zone of 2,646 looked like an exodus.
- The demo's perimeter lay exactly on the flames, whose glow hid it.

## The demo

Its shapes are commands of the drill, and so are audited. Its stampede met the default `command_bytes_per_s`, and the map rightly said so. The scenario now has a larger quota.
