# When a change of the register takes effect

## The problem

A long call sees only the height and the time of its start, so the register dated a change by those. Its writes appear when it lands, which for 7,500 corrections is minutes later.
Model-run tests of 0.6.0 found seven ways in which that pays a lost key or miscounts a vote: F3245, F3246, F3250, F3253, F3256, F3258 and F3259.

## The rule

A change takes effect in the block in which its call lands. `contracts/treasury-core/src/moments.rs` is the one place that turns a change into a time.

| Option | Why not, or why |
| --- | --- |
| Date by the revision alone | A ballot's deadline and a waiting vote have a time and no revision, and no call runs at either moment |
| The ledger fills the time into the call's writes | The writes would depend on the cuts, against P6, and the audit's rerun would differ |
| The ledger maps a call's start to its landing | A short change and a long one can start in one block and land apart. The stored time cannot tell them apart |
| **Date by the revision, note the call that made it, and have the ledger record that call's landing** | Chosen. Rows keep their size and their types, and old times stay valid beside the new dates |

## Payouts

A payout pins the register at its start, so dating alone does not help one that starts during a rekey.

| Option | Why not, or why |
| --- | --- |
| Only the commands wait | An approval that waits behind another payout starts with no command watching |
| The fund refuses while the register is locked | The approval is lost, and an officer must come back, in a story with no slip |
| Every long call of the fund waits | A refund of one cash-out is short |
| **The fund asks the ledger to give way** | Chosen. The run is undone, and the call waits in the register's queue among the board's calls, with no lock and no slot |

Only a member of the register's board gets into that queue, since a stranger's contract could otherwise fill it. The same request, on the fund's own queue, keeps a run's closing behind earlier cancels (F3247).
A payout does not wait for a registrar's call, which can change no address.

## Other uses of a call's start

| Use | Now |
| --- | --- |
| Departures, arrivals and handovers, which judge a vote that waited | by the landing. Under rules 6 a vote that was held during a long rekey was refused, which the model found |
| The totals that a running payout has, and the stamp against lost timelines | by the landing |
| A payout's time in the tax totals, a registrar's day, and a pot's first block | by the start, as the manual says or to no effect |

## Costs

| | |
| --- | --- |
| The state | a row of about 60 bytes for each long call that succeeds, and one in the register for each approved change |
| An approved change | 12 units more: 373 for one rekey, against 361 |
| The modules | 4,691 bytes more for the register, 1,522 for the fund and 968 for the ballots |
| A payout | waits for the board's running change. If it must wait for the fund, it prepays up to 720,000 units more, which come back |
| A sheet with a row that changes nothing | one more short call, and a second plan |

## What went wrong on the way

A vote that 0.1.0 had sent has 150 units, and the dearest took exactly 150. The larger module made it 151. Asking whether a member was ever renamed before searching for the rename made it worse, since that vote's member had been.
Reusing the row that the vote had already read fixed it.

## The model

`crates/treasury/tests/model/overlaps.rs` knows only whose each key is and what each person wants. On rules 6 it shows money astray, a failed cash-out, a passed cancel, a misjudged vote and a wrong result.
On rules 7, 2,500 stories pass. Seed 242 first failed, on a vote that waited from the very block in which its key's correction landed. The ballots cannot order those two, take the vote, and strike it out at the tally.
The model now allows that one tie, and still demands that the vote does not count.
