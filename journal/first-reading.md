# A first reading of the short manual

**Problem.** The manual had lost nearly two thirds of its words. A reader who had not seen the code followed the README and `docs/joining.md`, with four folders and loopback addresses.
The program was built in the dev profile, so `make package` and the services were not tried. The README's commands and its Python, and all of `docs/directing.md`, ran as written.

| what stopped or puzzled | mended by |
| --- | --- |
| The second agency's gateway found its port taken. | The page names `--listen`. |
| A gateway whose output went to a file printed no link, and the recorder printed nothing. | The page says so. |
| `baton status`, run at once, said `catching up`, which the page blamed on missing disks. | It says to wait a few seconds. |
| `inbox/` came from nowhere. | The page introduces it. |
| `baton clock`, typed as shown, found the world file that `assemble` had left, and asked for `--key`. | The message names that file and `--world`, and the index names `BATON_WORLD`. |
| One agency's `baton clock pause` gave its advice before saying what had happened. | The advice comes last. |

## Attacks afterwards

Each ran once, on real processes, with no liar. They found [C620](bugs/C620-no-erasure-at-the-quota.md), [C621](bugs/C621-no-expulsion-while-a-newcomer-is-awaited.md) and [C622](bugs/C622-shapes-count-as-entities.md).

| tried | result |
| --- | --- |
| `clock pause` and `step` with a server dead | The exit code and JSON are those of 0.1.0, with two more fields. The text has one more line. |
| `trust-disk --moved` on a disk from the pause before | The later pause kept its tick, and was not called final. |
| A pause just after a seat had changed hands | It kept its tick, and was not called final. A pause that arrives late was not staged. |
| A change of key while every region awaits a newcomer | Once it was enacted, the old key was refused and the new one worked. |
| Four shapes replaced through two gateways at once, or across a killed gateway, four killed servers, a lost disk and a pause | None of 114 reads mixed two versions. |
| Another agency's shape or pieces, a closed home region, an expelled owner, a branch | Only the owner or its heir could change a shape, and none was lost. |

## Left as it is

- A client with a retired key warns that the key is not accepted, but its last line says that too few servers answer.
- A misspelt `shape_class` counts 0, where a misspelt name is an error.
- `baton where` shows a piece as a fire. If its own agency retires that id, the shape is gone.
