# A second reader on the last changed tests of format 9

A model that wrote none of these changes compared each test with its old form. It goes on from [the reading of accounts](changed-tests-accounts.md), whose own changes nobody had read.

## Two checks that had become looser since `b7cb232`

| check | verdict |
| --- | --- |
| The outsider excuses no slow liar (`2d2d3f72`) | **As strict as at `b7cb232`:** a liar may lead at most half of a siege's later ticks, however busy the machine is. The three deleted tests tested only the excuse, and the doctored record "a liar that kept the lead" still shows that the check can fail. A tick now counts against the seat that its parent names. So a liar whose round fails is counted, which it was not, and one that builds in a later round and names an honest heir is not. |
| The simulator's submission of a schedule | **Stricter than at `b7cb232`.** An error from `Session::submit` fails the run again. Of the later answers, only "stale" and "unconfirmed" are excused as the clock's, and only in a dispute. At `b7cb232` every refusal was. |

## The tests that `f405d506` restored

| test | verdict |
| --- | --- |
| `a_leader_that_catches_up_as_fast_as_blocks_allow` | As strict as the release's. It pins the failed rounds exactly, and allows no handover. |
| `a_leader_that_claims_large_inputs` | The wait of 45 ms is back, as in the release. The release then gave the input and demanded a vote for nil. This never gives it, and demands a complaint by 160 ms, which is the new rule. |
| The two on the least link, and the two on a link that was not declared | The release's load, default quotas and bound of 20 ticks. Those that are expected to fail match only their own message. |
| The two on unequal round trips | Sound. All 32 plots still run. If one of them panics, both tests fail, since a poisoned lock does not give the expected message. |
| `a_pause_costs_no_honest_leader_its_lead` | Stricter: "calm region" is in both of the judge's messages. Like every use of `seek`, it passes if the seed fails in another way. |
| The witness's fix of [O72](bugs/O72-the-witness-missed-an-admission.md) | Right, and it loosened nothing. It could raise a false alarm, which is mended, and it now has a test. |

## Tests that lost or changed lines after `066d6f8d`

These were read, and not run.

| change | verdict |
| --- | --- |
| The tests of O70, O71, L561 and M501 | Stricter. They have the same faults and bounds, and must now pass. O70's script names no overrun, so it shows only half of the new rule. |
| The clock's property test | As strict. It gives every tick as overrun, which is the old rule. |
| `--keys-lost` in `consortium.rs` | Stricter: the rescue now needs the parent's id, and fails with none or another's. |
| The liar `mislead`, and the simulator's ledger | Stricter: the lie covers the new field, and a pause that was called final is judged. |
| The simulator's judge of agencies | It goes by the terms that each header names, where it went by its edition. It believes the header no more than it did. |
| The demo's test, the metrics' and the scenarios' | As strict. The last skips only the folder's README. |
| A client's delays end when it begins to be spared (`51bcd797`) | The old test was wrong: it delayed every link of a client until its ticks were gone, and then blamed the true answer. The judge and the seed are unchanged, and frames keep their order. But **the storm is milder** for a client in peril, and the seed's passing proves little. |
| The test of O81, and the watcher's of a forgery | Stricter. The first must now pass, and the second also plays its regions the other way round. |
| Two planted bugs in `commands.toml` | Their edits are unchanged. **One is weaker:** it must be caught by one test, where it named two. The other names another test. |
