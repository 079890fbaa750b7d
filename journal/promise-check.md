# Checking the promises from outside

Tests that share code with the node share its mistakes. So `tests/promises/` was written in Python from the user docs,
without reading the source.

## Design

Comparing nodes with each other cannot find a mistake that all of them make. Instead a model replays the served
outcomes, and takes from them only what ran, in which order, and the units of calls. It works out every balance and result
itself, and compares the units with a simulation. Every reply names its height, so any read at any moment can be held
against the model, with no search for an order of events.

A repeated or skipped step could hide behind well-numbered continuations. So the probe contract chains one number through
every round of every call, and the model computes that number in closed form.

The recorder never resends what a lasting disk has acknowledged in order to rescue it. A client that does would hide the loss.

## What it found

Ten runs of 40 to 120 s, with 4 to 7 producers on one shared and overloaded machine, held 391,653 transactions, 88 dividends
and 202 faults. No balance, fee, result, step or state root was wrong, and no acknowledged transaction was lost. With 500
computations live, the longest gap between steps was exactly 20 blocks. Killed processes keep their unsynced writes, so these
runs say nothing about `fsync`.

- **Two nodes served different outcomes for one final block**, in two runs. In the first block after a state sync, a node left
  out losers of a nonce, presumably because without the winner's receipt it cannot tell a loser from a copy.
- **A call became `waiting` twice**, 760 times in the one run in which all 500 places were taken.
- **A transaction could not be signed from the docs.** They pointed to the source for its layout, which had to be read from a raw block.
- A state-synced node refuses a copy of a transfer that had succeeded as `history_unavailable`, though the docs advised resending.

## What was decided

**Losers of a nonce.** The ledger knows only that a nonce is used, not by whom. Each node told losers from copies by looking
the winner up in its own history, so the list for a block depended on which earlier blocks the node had.

| Option | Why not |
| --- | --- |
| document the omission | two honest nodes would still disagree about a final block, and an audit could not compare exactly |
| list every repeat as failed | a copy of a transfer that succeeded would be called failed, and its sender might pay again |
| keep each nonce's winner in the state | 32 bytes a transaction for ever, where a nonce now takes one bit |
| leave repeats out | a client that follows the stream would wait for ever for a loser |

So a block lists its `repeats` as bare ids, with no verdict, and the status route alone tells a loser from a copy. The list follows
from the block, serving it needs no lookups, and `audit` now compares it exactly. The price is that a follower of the stream must ask
once about a repeat whose outcome it has not seen.

The checker followed. A loser fails in the first block that lists it as a repeat, and must reach one. An outcome for a loser, or a
repeat whose nonce is unused, is now a violation. The good record was made anew, and has two more planted bugs.

**The second `waiting`** was the ledger's receipt for a released call that finds no place. The simulator checks the order of lines
by it, so the ledger keeps it and the API leaves it out. A status gives the reason for waiting from the state, as before.

**The docs** gained `docs/reference/transactions.md`, whose vector a test checks, and the meaning of `history_unavailable` on a resend.

## Wrong guesses in the checker

| Guess | In fact |
| --- | --- |
| a call that runs out of units pays all of `max_units` | an operation that does not fit is not charged; the check now simulates with the same limit |
| the loser of a nonce is in no block's outcomes, since it has "no receipt" | it was there, as failed; it is now among the repeats |
| a loser fails as soon as the winner is confirmed | it may be pending until a block holds it; the check now demands that block |

Each correction was read a second time, against the source and three new records.

| Correction | Verdict |
| --- | --- |
| running out of units | Right, and exact. It now rests on the node's own simulation, so a mistake in both would pass. Of 3,183 such calls, all stopped 0 to 5 units short of `max_units` |
| losers in outcomes | Right for the API of the time, and now replaced by the check of repeats |
| a pending loser | Right: it must be failed once a block holds it, and must reach one. A loser's `final` and `ended_height` are not compared |
| `history_unavailable` only for a nonce used before the node's history | Right. It takes the node's highest `first_height` of the whole run, so it would excuse such a refusal before the sync. All 143 also held against the `first_height` shown just before or after |

## A loser's status

A second reading of the change to repeats found one leniency and two gaps. A loser could be shown as
`failed` once its winner was in a block, though no block held the loser yet. Its `ended_height` could be
anything. And no ended transaction had to say `final` after its node had called that block final. All
three are now checked, each with a planted bug. A node that lacks the first block that held a loser may
name a later one that did, since it cannot know better.

## The first run on separate machines

Sixty producers ran on 49 machines, under dividend day's load with 440 endless computations instead of
499, which left places for the check's own. The recorder watched 12 of the nodes for 190 s. Meanwhile
20 producers lost power for 15 s, two lost their disks, 20 were cut off for 15 s, all 60 lost power at
once, and 20 were paused for 10 s.

All 29 checks held, over 56,204 of the recorder's transactions, one dividend and 3,306 calls that
waited. The bench beside it found no violation in 343,056 transactions and 50,000 waiting calls. Its
own payout was cancelled when the load ended, as a 3-minute run cannot hold one.

The recorder did not yet exercise ballots, approvals, balance proofs or followers.

## The treasury, proofs and followers

Listing the docs' promises afresh left most of `treasury.md` unchecked, and proofs and followers too. The checks went from 29 to 41.

| Way to check the treasury | For | Against |
| --- | --- | --- |
| a script with an expected answer for each call | short | under faults the calls of one step reach blocks in any order, and each order has another answer |
| a model of the three contracts, replayed in the blocks' order | any order is a test, and a view can be compared at any height | it sees only calls that the recorder signed |
| run the commands, and compare what they leave | it tests what officers use, crashes included | it cannot tell which transactions did what |

The model checks approvals, amendments, payments and ballots. Its books are replaced and never changed, so "the register of the block in
which the payout begins" is a reference taken at the call's start. The commands check imports, whose chunks the docs do not define, and
a command that is killed and run again. Inputs and results are encoded by each contract's own interface, so when the register gained
two kinds of change meanwhile, the model needed none.

Two cases do not come by chance, and are staged. A dividend's last approval travels with that of an amendment, so the register changes
under the payout. A tally without a tip holds the ballots' lock until another ballot's deadline has passed with its votes in line, and
is then cancelled. The summary counts every case that a run reached.

**One thing came from the source.** No page said what a certificate's signatures cover, and guessing against the published vectors failed.
Those ten lines were read in the TypeScript client, and `api.md` now has them. The Merkle part and the genesis hash come from the docs.

| Wrong guess | In fact | The check now |
| --- | --- | --- |
| spare units never pass a higher tip | a remainder under 250 makes no step, and went to a computation without a tip that had one: 347 units, once in 339 blocks | allows only that, and only past one that has no step in the block |
| a ballot opens even if its deadline has passed | it is refused | demands the refusal |
| a running call's `fee` has reached the fee account | it gets there when the call ends | skips the heights at which a command's call is open; an error would still show at the next |
| a funded key is never refused as `cannot_pay` | a follower at block 149 refused three votes of a key funded in block 150 | allows it only if the key had nothing at the last final height that this node had shown |

The first three were missing from the docs, which now state them.

**Beside a full chain.** Among 440 other computations about 4,000 units a block are spare. In the first rehearsal three probes outbid the
recorder's own dividend to 20,000 members, which ended after 390 s, when the faults were long over. With two probes, shorter calls and 8,000
members, seven dividends landed in 308 s. The record of such a run takes 80 MB, and 22 s to check.

A lost run on many machines is dear, so a part of the recorder that fails no longer stops the others. The run is then called incomplete.

**What it found.** No broken promise. Six runs of 90 to 100 s, with 4 to 10 producers and 3 followers on one shared machine, held 355,538
transactions. So far as power cuts and partitions go these say nothing, since a killed process keeps its unsynced writes. Beside the bench,
223 of the bench's calls to an unlocked contract were parked while the recorder loaded its members, and the bench called each a violation.
That is the bound on a block's effort at work, so a bench beside the recorder needs `load.crowded`.

## The run after the last fix

At `82ad0f7`, 60 producers had a 2-core machine each, at three sites 40 to 90 ms apart, with four followers. The bench sent dividend day's load with 440 computations
and 50,000 waiting calls. In 250 s one site lost power, then every producer did. One site was cut off, one was paused, all three were parted, and one went unheard.
Two producers and a follower lost their disks.

All 41 checks held, and no case that the recorder requires was missed. The record has 56,332 transactions, 19 dividends, 18 tallies, 668 proofs, and 195 exports, of which 20 came from
a node that never had the dividend's block. The bench found no violation in its own 800,019 transactions and 400,000 balances. Its longest gap between blocks was 15.1 s.

The run is shorter than the payout to 400,000, so that landing was not in it. The fee account was not compared, since other senders pay into it.

## Old disks, pauses and lost nodes

The checks went from 41 to 50, and the kinds of fault from 7 to 17. Each of the three cases had to be staged, since random faults
almost never bring it about.

| Case | Why chance missed it | What is staged |
| --- | --- | --- |
| a stale answer | pauses were under 3 s, which is the window, and a reader's one open question was asked before the pause | a pause of 7 s. Twice a second a new key is funded, and a window later every node is asked about it, so fresh questions lie in the sleeper's socket |
| a second history | a restored producer always met others who had seen its votes | a bare majority goes on, and the restored then meet only those who were away. With a snapshot this undid 20 to 24 confirmed blocks among 3 and 7 producers |
| a call that only one node holds | the recorder resent whatever a doomed node had acknowledged | one request of calls to a contract that stays locked, SIGKILL at the answer, and no resend |

**The first burst was too small to prove anything.** With 1,000 or 2,000 calls, all were in blocks within 250 ms of the kill: they had left in
batches, and no second holder was needed. With 3,000, in 6 losses of 7, 426 to 1,686 came about 4 s late, from their keeper. The burst is now 5,000,
and the summary counts only those that come over 2 s late.

**What an undone block may cost the checks.** Every read is compared with the final chain, and a read of an undone block differs from it.

| Option | Verdict |
| --- | --- |
| never undo a block | leaves unchecked that its transactions come back |
| model each branch | the API serves outcomes only of final blocks |
| leave out what is not final, from that fault until the node shows a new final block, and only among an odd number | chosen. Two planted bugs show that the same record fails without the fault's entry, or with four producers |

Three older checks changed, because the promises did.

| Check | Now allows | Since |
| --- | --- | --- |
| `nodes_catch_up_before_answering` | a reply marked `stale`, from no lower than that node has shown as final | a node that restarts in a halt must serve its final blocks |
| `nobody_votes_twice` | the snapshot's own votes up to that fault's last block, among an odd number | such a disk counts as a liar |
| `refusals_have_cause`, `nodes_know_what_their_blocks_hold` | a gap in a doomed node's history between its start and its first status | a wiped archive synced and filled the gap in under 0.5 s, so no status ever showed it |

**What it found.**

- **A dividend that waited cost 4 units more than its simulation**, 37,671 against 37,667. One that had prepaid exactly the simulated
  units failed in its last step and lost its whole fee. The contract tested for a lapse only if the call had waited.
- **A follower on a `cp -r` copy answered from it**, marked `stale`, when it started in a halt: final block 125, after it had shown 455.
  Only producers had a sign of being a copy.

Both are fixed, and the seeds that showed them pass.

| Mistake of the recorder | Effect |
| --- | --- |
| `asyncio.wait_for` can swallow a cancel | the likely cause of one run that never ended: its exports went on after every other reader had stopped |
| waiting for a new final block before a backup, in a split that had stopped finality | the stall outlasted a window of 100 blocks, the officers' results were pruned unread, and the model could not name their proposals |

**The runs at `ceb9e9b`**, on one shared machine, with 200 ms blocks and three followers. Each met all 17 kinds of fault and then lost a producer for good.

| Seed | Producers, and doomed | Archives | Transactions | Calls that came from a second holder | Only in an undone block |
| ---: | --- | --- | ---: | ---: | ---: |
| 1 | 4, 1 | all | 55,526 | 2,956 | 0 |
| 1 | 4, 2 | all | 59,955 | 9,126 | 0 |
| 13 | 4, 2 | none | 97,654 | 5,912 | 0 |
| 5 | 3, 1 | none | 86,217 | 5,983 | 16 |
| 15 | 3, 1 | all | 58,510 | 6,070 | 8 |
| 4 | 7, 3 | none | 83,344 | 9,029 | 57 |
| 14 | 7, 3 | all | 62,975 | 6,117 | 55 |

All 50 checks held, but for one alarm in seed 14 that was the model's mistake. A vote was parked in block 102, its member was moved in block 103,
and it then counted. That is what `treasury.md` promises, and the model now demands it. A clean stop had something left to hand over in only three of
the seven runs: in the others, blocks took everything within 2 s of the node's exit. Killed processes keep their unsynced writes, so none of this tests `fsync`.

## Power cuts on ordinary links

At `d8f7ba4`, two chains each had 13 two-core producers and 3 one-core followers, on separate machines over three sites, on ordinary links.
The bench sent 700 transactions a second beside the recorder. In 280 s each chain met, in this order:

1. a power cut on two producers and a follower, a pause of four nodes for 14 s, and a power cut on all;
2. a copy 80 s old on a producer and a follower, and a wiped producer;
3. a partition of 7 against 6 for 35 s, with a power cut on all inside it;
4. a pause of 7 producers, a partition of the three sites, and a third power cut on all.

Then a producer lost power for good while calls to a locked contract flowed through it, and nobody sent them again (`--lost`).

| Pace | Archives | The recorder's transactions | Dividends | Calls that the lost node had acknowledged | Checks that held | The bench's violations, in 238,000 |
| --- | --- | ---: | ---: | ---: | ---: | ---: |
| default | all | 93,416 | 11 | 6,800 | 50 of 50 | 0 |
| fast | none, 200 blocks kept | 181,455 | 57 | 7,300 | 50 of 50 | 0 |

All the lost node's calls were in blocks within 2 s of its end, so these two runs show nothing of second holders. An earlier one, at `fee8891`, had 100 that came later.
Neither run undid a block, stopped a node cleanly, spared a follower or compared the fee account.

With no archive, one follower at the far site took 7 minutes to serve 1,000 old blocks, four at a time. The producers at its site took 4.
No promise bounds that, and the cause was not sought.

Twelve devnets of 3, 4 and 7 producers, with blocks of 200 ms to 2 s, each met all 17 kinds of fault. Six ran before `d8f7ba4`, four on it,
and two on `0118faf`, with no archives. In each, about 3,000 to 9,000 calls came from a second holder. No run showed a fault of the product. Two faults were the check's own.

| Fault | How it showed | Now |
| --- | --- | --- |
| the model forgot a cancel that it had counted under another call's lock, when that call landed | the load never cancelled an officer's waiting call on purpose. Once it did, the model wanted a lapsed approval to succeed. It would have passed a treasury that ignored the cancel | the count outlasts the landing. The failed records pass, and the good record holds the case |
| officers' results were read only at the end of a story | in a trial on separate machines with 200 blocks kept, results from blocks 577 to 660 were asked for when every node's history began at 705 or later. All 97 alarms differed only in a proposal's unread name. That trial was stopped before its end | each is read as soon as its call ends |

A cancel in line needs a lock that lasts. In the fast profile the tally that gives it mostly ends first, so those runs may not reach the case.

## Rules 4

The checks for rules 4 were again written from the docs. The source was read only to explain what they had found.

Members' accounts and the new kinds of calls went into the model, so every balance is still worked out to the unit, and an account's
history can be compared with it transaction by transaction. Lists, cash-outs and elections go through the commands instead, since only those are
documented. Their checks compare what was printed with what was ordered, which is simpler, but sees the state only between commands.

A devnet had only killed processes. An isolated one gives each node a file system that can be shut down without a flush, and a firewall.

The earlier 52 checks passed unchanged on rules 4. The new ones found three bugs, and each needed two features at once:

- [A new price stopped every node](bugs/new-price-stops-archives.md) that someone had asked for a history.
- [A node with a wrong clock denied a member's new key](bugs/true-key-denied.md).
- F770: a follower was seated just as all nodes lost power. Its only seed was another follower, so it never found a producer again.
  Once a founder had been removed and another lost, the chain stood still until the run was ended after seven minutes.

Other alarms were the checker's own mistakes. An export shows the address that was paid, and not that of the record date. The first approval of an order
that cannot be carried out already fails, as does an invitation that has expired. Adding a key that the account has succeeds. `/v1/chain` shows a change once the block before its first is final. A cash-out's second cancel is refused.
In the fast profile a call that had touched 992 pages waited eight blocks behind a twentieth of its tip, as the rule for pages allows.

One more alarm said that a retired key had voted. Block 42 had held the vote and then made the move, and the vote ran in block 43, as promised. The checker had judged it by the register at the *end* of block 42.
It now goes by the start of that block for a vote that waits past it. A contract sees only a block's time, so the order within the block cannot matter, and the manual now says so.

## An emergency restart, and the loss of every disk

Neither had been checked under load. The restart needed no allowance, since it may undo no confirmed block, and the lost producers come back as followers with what they had acknowledged.
A restore does lose the last final blocks, which almost every check forbids.

| Option | Verdict |
| --- | --- |
| stop the load until the backup has caught up | nothing would be lost, so the usual case would stay unchecked |
| leave out every answer about a lost block | the stories told by commands would no longer know the state of their treasuries, and a filter that wide could hide a fault |
| set the backup aside at a power cut, finish the run, and then restore it under a second record | chosen. No check is weakened, and the model replays the restored chain from the run's first block |

Only the third was built. In its first run the backup ended at block 445, just as its metric had said, and 1,089 calls that were frozen or waiting there ended rightly on the restored chain.
Staff who overstep their powers, bad lists and wrongful orders to take money back were added too. None of this is in CI's short run. Both alarms were the check's own mistakes:

- The readers asked the restored chain about ballots that only the lost blocks had opened.
- The model wanted an order to take back a claimed account to fail. It succeeds, and leaves that account's money alone, which is all that the manual promises. The model now demands that.

**The runs at `557fd86`** shared a machine of 32 cores whose load was 60 to 130. All 67 checks of that time held in each.

| Run | Blocks | Transactions | Faults | Dividends |
| --- | ---: | ---: | ---: | ---: |
| `default` | 1,620 | 98,400 | 30 | 56 |
| `fast` | 1,262 | 146,335 | 30 | 83 |
| `large` | 242 | 121,622 | 30 | 53 |
| `upgrade` | 1,567 | 100,563 | 31 | 64 |

CI's short run passed eight times of eight, in 3.5 to 5.4 minutes. `failed writes` was in none of these runs.

At `118850d`, under a load of up to 240, all 68 checks held in those four runs with the mistakes added, in `disasters`, and in CI's run.

## The runs on the last code

All five runs of `run-all` held at `a4067c5b`. At `1877436a` five shared six cores, and two failed `an_overload_ends_with_its_cause`. Their records showed every probe final within 0.8 s, but the recorder was 151 and 277 s behind.
On cores of their own both held. The probe still learns of relief only from the recorder's own reading of blocks.

After the fix of F982, four held, and `disasters` reported two transfers that every node had refused but that a block held. Both had been accepted before the disks were lost, and had failed as `not_a_key`.
They were sent again to the restored chain, which rightly said `denied`. That chain's record lacks the first tries, so the check now passes over what had failed in a block of the backup. All 68 checks then hold on the same record.

## Tokens, vouching and parts

Voting and execution had changed, and the ledger had gained tokens. The unchanged checker passed both of CI's runs, so it needed no new rule. But it could not have seen three things:

| Gap | Now |
| --- | --- |
| It knew no tokens | Two issuers pay interest to every holder by long calls, while holders send and overdraw. The model was written from the manual alone, and agreed with the ledger in its first run |
| Among four producers a majority is a final quorum, and no fault made finality need a producer that was behind | the fault `slowed`, best with `--producers 7` |
| It could only upgrade all nodes at once | `--roll-from` |

No route lists a token's holders. So each payout returns the supply and the sum of the balances that it listed, and the model knows both. A node whose burns left the supply unchanged broke two checks 67 times in 12 s of load.
Tokens are set up inside the load, so CI's first run is no longer: 191 s, against 220 s before, on a busy machine.

**The runs** shared 32 cores whose load was 45 to 120. The first five were at `a3a63245`, and the rest at `26de1373`.

| Run | Blocks | Transactions | Faults | Result |
| --- | ---: | ---: | ---: | --- |
| CI's first | 812 | 47,904 | 17 | held |
| CI's second, and its restored chain | 653, 717 | 30,167, 25,274 | 9, 1 | held |
| tokens, seed 2 | 241 | 2,573 | 3 | held |
| slowed producers, killed leaders, cuts and wipes, seed 11 | 574 | 31,609 | 12 | held |
| from 0.5.0, seed 7 | 451 | 16,753 | 31 | one false alarm: the check expected another shape of the change of rules |
| from 0.5.0, seed 8, isolated | 577 | 28,821 | 29 | held |
| CI's first, with tokens | 713 | 45,274 | 18 | held |
| seven producers, fast profile, two doomed, seed 13 | 368 | 52,230 | 11 | held |
| from 0.3.0, seed 4 | 172 | 4,248 | 7 | held |
| attached to seven producers beside the bench, seed 12 | 261 | 18,107 and 799,120 | by hand | held, as did the bench and the audit |

At `68c65e67`, CI's first run (48,217 transactions, 20 faults) and seven producers with seed 14 (13,061 and 6) broke `refusals_have_cause` 98 and 65 times.
The ledger had just begun to refuse a transfer of tokens to a contract, as the manual says. Once the checker knew that rule, all 70 checks held on both records.

Three earlier tries were given up for the recorder's own faults. It took 0.5.0's 404 for a basis as a bad reply, and it proposed rules 6 with the old commands. It also gave control totals to 0.3.0, so `run-all upgrade` could not start.

**The usual load is too light to be run in parts**, which need about 1,500 transfers in a block. So only the last run checked those, with the bench's 4,000 a second beside it. There a quarter of the streamed blocks were run again. Under the bench alone, 1 of 53 was.
In that run, one producer's thread for execution was starved and two others were killed. Finality went on, with the laggard 10 blocks behind. Then all were killed and one was wiped. At first only the laggard and the follower came back with those final blocks, and all ended on them.
Eight leaders were then killed or paused late in the slot before their own.

Three more runs had only the bench's checks, at 3,000 a second:

| Faults, by hand | Result |
| --- | --- |
| 50,000 calls to a locked contract; a needed producer slowed; all killed; two wiped; 150 readers of whole blocks at one node | 0 violations. That node's balances, health and metrics came within 0.5 s. While a majority needed the starved producer, no block came for over 15 s, as the manual allows |
| 50,000 such calls; from 0.5.0 and back, after SIGKILL too; one producer killed and wiped; the move to rules 6 with two nodes still old | 50 acknowledged transactions were lost. The 20 that the bench listed were the wiped producer's, which the manual allows, and the audit passed |
| the same without the calls and the wipe, to tell the wipe from the move | 0 violations |

**`producers` misleads while finality rests on a laggard.** It counts only healthy producers. So as blocks became final in every slot, it said "Nothing can go on until a majority runs" among four, and among seven it named an emergency restart. That is still open.

## Parts, the clients and payments in one request

Three things had no record: blocks that are run in parts, the clients' choice of a node, and posts with `until=final` or `if_behind`.

| Option for parts | Verdict |
| --- | --- |
| 1,500 transfers in a block | Not built. The recorder signs and checks each in Python. |
| A small `ordinary_units` | Not built. No real chain has it. |
| **Nine calls of 30 KB every 0.7 s** | `--heavy`. They bring a block over the threshold, and the rest of its load is run with them. |

**A wrong guess** was that the usual load never streams. The nodes' metrics, which every run now reads, showed 77 to 115 such blocks in three runs without ballast, and none in a fourth.

**The runs** were at `51a5bd76`, on 20 shared cores whose load was 75 to 420, so each took 7 to 28 minutes. *In parts* counts a block once for each node.

| Run | Blocks | Transactions | Faults | In parts; run again | Result |
| --- | ---: | ---: | ---: | ---: | --- |
| `default` | 3,678 | 92,514 | 32 | | **failed** `an_overload_ends_with_its_cause`, and incomplete |
| `upgrade` | 3,440 | 91,755 | 33 | | **the same** |
| `large` | 546 | 139,650 | 32 | | held |
| heavy, seed 21 | 787 | 10,920 | 8 | 244; 17 | **failed** three checks by the ballast's own fault, and incomplete |
| heavy, seven producers, seed 22 | | | 8 | | **stalled** |
| `writes` | | | 0 | | **stalled** before the load |
| *after the repairs below* | | | | | |
| `default`'s options, with `--heavy` and `--clients` | 4,127 | 136,358 | 32 | 1,186; 180 | held |
| `upgrade` | 3,518 | 118,844 | 33 | 0 | held |
| `fast` | 3,125 | 129,027 | 32 | 115; 8 | held. A first try was stopped for the repairs |
| `writes` | 1,102 | 25,462 | 10 | 88; 39 | held |
| `disasters`, and its restored chain | 1,551, 1,264 | 27,181, 20,939 | 9, 1 | 77; 45 | no violation, but **incomplete** |
| heavy, seven producers, seed 22, and its restored chain | 298, 309 | 12,206, 9,672 | 8, 1 | 761; 15 | held |
| heavy, from 0.5.0 to rules 6, seed 23 | 624 | 18,867 | 28 | 369; 23 | held |
| CI's second with `--heavy`, and its restored chain | 1,118, 1,043 | 25,568, 19,788 | 9, 1 | 257; 75 | no violation, but **incomplete**. So CI stays as it was |

In the three runs with `--clients` that held, the Rust client made 391 payments and the TypeScript client 3,328. Each was reported as made, and was made once. The longest wait was 23 s.
Among seven nodes or more, the TypeScript client makes Node warn of too many listeners on one request's signal. It removes them.

| The check's own fault | Now |
| --- | --- |
| The recorder was 370 and 630 blocks behind, and blamed the nodes. The lone transactions that blocks took from that moment were final within 2.8 s | It asks each node whether its probe is final, within the same 30 s, and reads eight blocks at once |
| The ballast was expected to succeed, but a probe cannot read so long an input | It is sent as a call that fails |
| The long call that a restore freezes was outbid for three minutes, and the last fault waited behind it | It is cancelled once the backup is set aside |
| Only a doomed node had answered lately, so no other was asked again | All are asked then |
| *Incomplete* means that every invitation expired before its second approval. It lasts 40 blocks, which is 8 s | Unchanged. A busy machine can still cause it |

`scenarios/faults/every-kind.toml` ran at 200 a second in place of 1,000. Its 50,000 calls waited through nine faults, with no violation in 500,000 balances.

**The simulator** ran 1,200 fresh seeds, 100 from each of twelve ranges, and many had Byzantine producers. One failed, by the checker's fault: in 5,730,005 it took a lone producer's earlier vote for a new one.
A directed story found [that a state sync dropped vouched blocks](bugs/jump-drops-vouched-blocks.md).

## After the last fix for 0.6.0

These ran side by side on the test build of `72c603a5`, whose product code is the release's. Each ran once, and every promise held.

| Run | Has |
| --- | --- |
| four producers | every kind of fault and operators' mistakes, with streamed blocks and both clients |
| seven producers | slowed and wiped nodes, state syncs, a partition and a restore |
| from 0.5.0 | mixed versions and the move to rules 6, with power cuts |
| `every-kind.toml`, at 200 a second | 50,000 calls to a locked contract through nine faults |
| the simulator | 600 fresh seeds from four ranges, with Byzantine producers among them |

The record still checks no payout by bank, record date, secret ballot, passkey or gateway.
