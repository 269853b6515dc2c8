# T27. A branch's new server could get a key that its parent had retired

**State:** fixed

**Found by.** A second reader, from the code.

**How it showed.** A world replaces a server, and is then branched from an earlier tick. `baton amend draft replace` in the branch gave its new server the key that the parent's had, which may have leaked and been retired since.

**Cause.** A draft takes a key's file that is already there for one left by an earlier draft. But a branch shares `keys/` with its parent, and numbers its servers as the parent did at that tick.

**Fix.** A draft marks each key that it makes with the world's id, before it writes the key (`setup/src/folder/marks.rs`). It refuses a key with another world's mark, and never overwrites one. So does `amend sign`: a second tester had another agency draft with the leaked key.

**Cost.** The operator must move that file away. A key that was put there by hand has no mark, and is taken as before.

**Tests.** `a_branch_does_not_seat_a_key_that_was_made_for_its_parent`.

**Attacked.** On real processes the branch's own draft is refused. But `baton amend sign` did not look at the mark. Another agency that had the retired key drafted the same replacement, the owner signed it unwarned because the key was in its folder, and that key then voted in the owner's name. That is fixed, as above.
A third tester saw that signing refused. Two honest replacements in the parent, and two in the branch once the parent's files had been moved away, were still signed by all four agencies and enacted.
