# L1702. A bet may cost more than promise 227 allows

**State:** open

**Found by.** A tester, by reading [bets](../bets.md). Neither case has been shown.

**How it would show.** A liar withholds its precommit beside an honest mate with a slow disk, and a neighbour's bet is lost, since a notice leaves before its prevote is synced. The promise says that f liars cannot do that.
Or a certificate is late, but within the bet's deadline, and holds a tick up to 30 ms beyond the promised 10.

**Tests.** None yet.
