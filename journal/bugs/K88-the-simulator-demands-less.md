# K88. The simulator demands less than in format 8

**State:** open, in the simulator alone

**Found by.** A reader who compared the fault tests with those of `89dbdb8d`.

**How it showed.** Five of its demands were listed as weak. [Three have a sound verdict](../restored-tests.md), and two are left.
A leaver counts as a fault until the council has changed hands. And after a fork, clients' errors are excused in every region.

**Fix.** None has been tried. The second needs the judge to know which entities and keys a forked region has touched.

**Tests.** None.
