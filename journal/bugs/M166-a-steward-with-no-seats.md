# M166. An agency with no seats stayed a steward, and could close a town for good

**State:** fixed

**Found by.** Trials of the release.

**How it showed.** After losing every seat, an agency closed the most populous region. No other could open it.

**Cause.** Stewards were fixed by the charter.

**Fix.** A new clause, `Steward`, which takes two thirds of the seated agencies. A draft that takes a steward's last seat has it, and `amend sign` refuses one without. A branch names heirs too.
A rule that stewardship lapses by itself was not taken: it would change the outcome of closures that format 8 has already executed. For the same reason servers still accept an amendment without the clause,
and an honest signer is what stops it, as in [M95](M95-a-retired-server-is-seated-again.md). The audit now judges a closure by its own block's edition.

**Tests.** `commands/stewards.rs`.

**Attacked.** The old steward was refused, also from a folder without the amendment, and its heir opened the region, in a branch too. Two of four signatures were too few. A list that had closed the region stopped: [T62](T62-a-list-after-a-change-of-steward.md).
