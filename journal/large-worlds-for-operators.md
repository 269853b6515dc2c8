# Status and loading in a large world

**Problem.** With 4,096 regions `baton status` printed 4,100 lines for a healthy world, an expulsion printed 96 KB, and an error that named every region was too long for gRPC, so that Python raised another.
`baton load` and `baton check` took three minutes each on one thread, and every agency repeats both whenever a load changes.

## Status

| option | verdict |
| --- | --- |
| Always sum up | A small world's table fits a screen, and the manual and users' scripts read it. |
| A row for each shard | Still 200 lines, and a held border is one region's. |
| **Above 64 regions, one line for each distinct thing that is wrong** | Chosen. Regions with the same notes share a line, so a dead server takes one. `--all` and `--json` have every row. |

A region that lags by over a second is called `LATE` there, since the summary would otherwise hide it. Errors name at most 32 ranges, and then count the rest.

## Load and check

The loads are read and placed side by side, and then each region is built, hashed, checked and written by itself. Ids still go by agency and row, so the world's id is the same.
A load that was taken in is no longer copied.

Three million named people in 4,096 regions, from twelve loads, on eight cores of a busy machine, in the build for tests. The genesis and the list of ids had the same bytes in all six runs.

| seconds | before | after |
| --- | --- | --- |
| `load` of the other eleven | 29.6, 37.6, 39.5 | 7.2, 5.8, 8.2 |
| `check` | 17.2, 22.2, 19.9 | 3.9, 3.5, 4.5 |

Memory is as before, since all regions are held until the world's id is known. Reading an agency's own table is still on one thread.
