# The manual's layout

## The problem

The manual was 33 pages in one folder, with about 82,000 words. Most of the README's 2,400 words were a list of bugs. A page often mixed the steps of a task with
reference tables, and with notes on earlier releases. Words such as "line", "place" and "steward" had no glossary. In the journal, about 100 decisions lay among
several times as many files on single bugs.

## Decisions

These were only reasoned. No newcomer had tried the result when this was written.

- **Pages are sorted by why they are read**: tasks, reference and internals. A folder for each kind of reader was the alternative, but most reference pages have several kinds.
- **The moves came first, with no change of wording**, so that Git could follow them in the branches that were open.
- **The first day is a test.** It uses the runner that already checked the contract author's page. The price is a few lines of `awk` on the page, where a reader could have copied an address by hand.
- **Links are checked by a short script.** It also checks the pages that code and comments name, which a checker of Markdown would not.
- **One page of the internals still names versions of the rules and of the disk format**, since today's code reads them all. What a user must do or know about an earlier release is in `upgrading.md`.

## What following the steps found

- The page on members said that a node is an archive by default. Only a devnet's is. On a network that was set up by the operator's steps, `history` failed until `chain.archive` was set, and no step said to set it.
- A link to `127.0.0.1`, which is the address that a devnet prints, cannot be claimed in Chromium, because a passkey needs a domain. One to `localhost` can.
- Only the settings file said that a producer's seeds should be the other producers.
- The steps of an emergency restart did not say that `plan` and `sign` need the node's `--marks`.
- The page on upgrading promised that a payment named `2027-Q1` is refused after an old one named `2027 Q1`. Only a key's own payments had that check, and a dividend was paid again.

## Shortening the reference

Sorting the pages did not shorten them, and with new features the manual reached 93,000 words. Of those, 28,300 were reference pages that are written by hand. The aim was to take a third off
those without compressing any sentence. They came to about 22,000, which includes 600 that moved in from the tasks. That is about a quarter less, so the aim was missed.

| What was cut | Where it still stands |
| --- | --- |
| tables of commands, and examples of them | the commands' help, and the tasks |
| the list of routes, and of their fields | `/openapi.json`, which is generated from the code |
| two separate accounts of how a client retries and changes nodes | one page for both clients |
| each metric of the producers' health | its help in `/metrics` |
| how to build the console and the contracts, and the treasury's calls | `web/README.md` and `contracts/README.md` |
| timings of failover and of the audit | [typescript-failover.md](typescript-failover.md) and [audit.md](audit.md) |

What is left is mostly rules, limits and formats that stand nowhere else. The pages on encodings, prices and host functions did not shrink, because people who work in another language need every row.

The generated list of commands explained `--wait`, `--timeout`, `--max-units` and `--tip` again under each command that takes them. It now explains them once.

A comparison with the longer pages afterwards found about 30 small facts that had been lost, such as the priority of a node's threads, and three sentences whose meaning had shifted. They were put back.
No encoding and no step of an upgrade had been lost.

## Rewriting the internals

The aim was to make the internals both readable at first sight and shorter. They went from 29,500 words to 30,600, so the second aim was missed.
They had little repetition to cut. They were short because they left out the reason for a rule, used words before defining them, and packed whole rules into cells of tables.
Undoing that added about 1,700 words. Leaving timers that only tune a rule to the code, where each has its reason beside it, took about 600 off again.
Nobody new to the project has read the result yet.

Checking the pages against the code's constants found a few stale statements: the time that a handshake may take, the number of requests for chunks, and what the tree of facts holds.

## Cutting what the program and the code already say

The README and `docs/` then had 85,200 words, as `wc -w` counts them. The aim was under 60,000, by removing text and not by compressing it. They came to 64,500, so the aim was missed.
That count includes the bars of tables and other marks. Without those, the manual went from 76,200 words to 59,000.

| Part | Before | After |
| --- | ---: | ---: |
| the README, concepts, known issues, figures, upgrading and the index | 10,300 | 9,800 |
| tasks | 10,900 | 10,400 |
| the reference that is written by hand | 23,100 | 21,500 |
| the generated page of commands | 10,000 | 1,550 |
| internals | 30,900 | 21,250 |

The earlier finding that the internals had little repetition was true only within the manual. Beside the module comments, about a third of them was a second telling.

| What was cut | Where it still stands |
| --- | --- |
| each command's arguments and options | `--help` |
| the lists of routes, metrics and fields | `/openapi.json` and `/metrics` |
| how flow control, spreading, pulses, the choice of an upstream, pacing, recovery, handovers and pruning work, and their timers | the modules that the pages name |
| the rates and shares of effort | `rules/` and `engine/scheduler` in the ledger |
| the bench's keys and fields, the simulator's faults and checkers, and CI's steps | the types and scripts that define them |
| a verifier of proofs in JavaScript | `web/client/proof.ts` |
| seven figures that were last measured on 0.2.0 | [runs-of-later-releases.md](runs-of-later-releases.md) |

The price is that someone who changes those parts must open the code, and that options can no longer be browsed without the binary.
What is left is mostly steps, promises, limits, formats and open bugs. Moving pages into the crates would have met the aim without making anything shorter, so that was not done.

## A second reading of the cuts

Another model read the whole difference against the code. Most of what was cut does stand where the table says. About 1,600 words were put back:

| What | Why it had to return |
| --- | --- |
| the numbered rules of recovery, handovers and emergency restarts, and the two for three producers | Comments and entries of this journal name them, and send the reader to the manual for them. |
| reasons, such as why the time to retry grows, and why a passkey's domain must be kept | They stood nowhere, or not where the reader decides. |
| what the simulator's checkers excuse | A passing sweep means less than it seems to without that. |
| the member's commands, and the options of a proposal | A task that says only "see `--help`" is not a task. |
| six words of the glossary | The reference still used them. |

Shortening had also left sentences without their subject, such as "takes it back" and "the median one". They were written out again.
Cutting by whole tables and paragraphs was mostly safe. Nearly every riddle came from merging a list into one sentence.

## A trial from the docs alone

This trial was model-run: a model that had read only the README and `docs/` followed them with a release build, and read the source afterwards. No person has done it.
It used a built binary, so `cargo install` was not tried. It met no wrong amount and no loss.

| What it did | What it checked |
| --- | --- |
| the README's demo | the demo's own check of 400,000 balances |
| the first day, with a sheet of seven members that had semicolons, a title and a row of totals | each part of both dividends, and the books |
| in Chromium, approved an import of 12,502 changes, closed the tab at part 401 of 597, and finished it as another officer | the register against the sheet, and all 12,506 balances after a dividend |
| claimed accounts with simulated passkeys, decoded a payment's QR code from a screenshot, and paid it | both balances |
| backed up to SeaweedFS, killed all four producers while transfers ran, deleted their homes and restored. Then it lost them once more | the same balances, the 17 transfers that were final, the books and `audit` |
| ran 20 ms blocks with a window of 256 until history was bundled, and restored 53,360 blocks from the bucket and from two bundled homes | an old block at every node, and an audit of 59,738 blocks |
| zeroed 64 KiB of a bundle | the node made 20 pieces again |

| What it found | What was done |
| --- | --- |
| F980: after a restart, each balance that was not in memory logged an error, although the answer was right. 12,506 lookups logged 782 | The first try, from memory, logged while it built a refusal that was then dropped. That refusal no longer logs. |
| The import's one leaver was somewhere among 501 pages of joiners | The page can show one kind of change alone. Sorting leavers first would only have hidden a large joiner instead. |
| The notice of a half loaded register did not say what to do | It links to the page that finishes the import. |
| The steps said to restore "at least one producer". The one with the backup then refused to start, which only a note below the steps explained | The steps say to restore every producer, and show a bucket. |
| Receipts were marked as unverified after that restore, which was a known issue of unknown cause | See below. |
| The first day did not say that parts are rounded down, or how to check the new board | It does. |

**The unverified receipts come from restoring only one producer.** The last blocks of a continuous backup have no seal, and one producer's word does not make one.
One backup of 353 blocks was restored into one, two and four of four producers. With one, the other three marked blocks 257 to 353. With two or four, none marked any.
In the first trial, the mark also came back after the second loss, although two producers were restored that time.

The smaller finds are among [the known issues](../README.md#known-issues). The docs offer no QR code for an invitation, so none was tried.

## Rewriting each page for release 0.6.0

`docs/` had grown again, to 71,600 words by `wc -w`, and the aim was about 50,000. Trimming sentences had twice saved only a few thousand, and had made the prose telegraphic.
So this time most pages of the reference and the internals were written anew, from the question of what their reader needs. The tasks were already plain, and changed little.

These counts leave out six pages that were being changed at the same time, which had 9,500 words: upgrading, recovery, secret ballots, bank payouts, performance and known issues.

| Part | Before | After | Aim for the whole part |
| --- | ---: | ---: | ---: |
| the index and the first day | 1,850 | 1,360 | 1,500 |
| concepts and the glossary | 1,580 | 1,200 | 2,500 |
| operating, with the gateway | 7,470 | 5,160 | 6,500 |
| the treasury | 11,490 | 8,400 | 11,000 |
| contracts | 7,060 | 6,280 | 5,500 |
| the API, clients, transactions, limits and commands | 10,330 | 7,960 | 7,000 |
| internals | 22,390 | 12,560 | 15,000 |
| all | 62,170 | 42,920 | |

Contracts and the API miss their aims. What is left of them is mostly the tutorial's code, tables of bytes and prices, and the generated list of commands.

| What was cut | Where it still stands |
| --- | --- |
| thresholds, timers and the sizes of inner buffers | constants in the modules that the pages link to. A list of all constants was compared with the cut text |
| the tables of the state that no proof needs, the files of the store, how earlier rules differ, and the checks on chains of earlier releases | the opening comments of twelve modules, to which about 900 words moved |
| the gateway's routes, the audit's checks, a backup's manifest, and which errors are refusals | the table, types and test vectors that define them |
| the bench's trials and keys, and options of commands | `--help`, and `scenario.rs` |
| 22 entries of the glossary | the pages that explain those subjects |
| rare cases that a refusal or a log line explains when they happen | those messages |

The price is that someone who tunes a node must open the code for most of its inner figures.

**The first draft cut too much, and `tests/promises/PROMISES.md` showed where.** That file names the page on which each promise is made. Reading it against the draft found about 25 promises that had gone
as if they were rare cases, such as that an undone block gives its transactions back. The promise check also takes the manual as its specification, so the table of an order's turn and term had to stay.
Putting those back added 900 words. Read that file, and the regression cases whose state is `limit`, before cutting again.

A place for a long call is now a *call slot*, one for a follower a *peer slot*, and one for a backup a *destination*. The commands and the API keep their words, which the glossary gives.

Sheets, undoing an import, paying once, the books, the audit and a backup were tried on a devnet against the new text, and agreed with it. The rest was checked only against the code's comments and constants, the help and the API's document.
That found these sentences out of date:

- Changing a chain sent the reader to an "emergency restart", which no command makes any more.
- The treasurer's page said that a large payout takes minutes, which is not so in the profile that the manual recommends.

## A walk from the README

This walk was model-run, by a model that had seen nothing of the project and followed only the README's links. No person has done it. It used a built binary, so `cargo run` and
`cargo install` were not tried, and nor were systemd, nginx, Prometheus or a browser. It met no wrong amount, and no command of the guides failed.

It ran the demo with 2,000 members. It started four producers on one machine by the operator's steps, with an archive, a gateway and both kinds of backup. It loaded 1,200 members from a sheet with semicolons, a title and a total,
and paid a dividend with rounding and tax. Then it wrote, tested, deployed and called a contract that refunds by purchases until a deadline.

| Stumble | Repair |
| --- | --- |
| The demo ended in the bench's report of 16 lines, with words such as "folded" and "spreading", and on a busy machine "THE BENCH WAS A LIMIT". That read like a failure. | It ends in three lines. `--json` still has every figure. |
| "Fault: Kill on nodes [3]", and "every node's roots" | The first is in words, and the README says what a root is. |
| **The operator's steps opened the peer port to anyone.** `peers admit` came two tasks later, under the gateway, although the README says to keep nodes private. | It is part of joining. Adding a follower or a producer now says to admit it, and both were tried. |
| After those steps no other machine could reach the API, and `treasury books` failed for want of an archive. | A last step gives the treasurer a node. |
| Every operator sends a file named `card.json`, and the next command wants `cards/*.json`. | The step says how to name them. |
| Nothing said how many coins to make, which cannot be changed later. | The step says. |
| The producers of a new chain are `recovering`, which the reference explained as having restarted. | It says "just started". |
| Writing a test needed the source, since no page said how to attach coins or let time pass. Nor did one name the fields of `context()`, or say how to read the SDK's doc comments. | The SDK's reference does. |
| `--value 2` gave the result `"2000000"`, and `refund`, `number` and `revision` were unexplained. | Each is named where its subject is. |

The first `cargo test` of a contract took 9 minutes of processor time, for about 180 crates. That was left as it is.

| To find | Files opened after the architecture page |
| --- | --- |
| where a step is frozen | 3. The page named `vm/src/frozen.rs` and `engine/calls.rs`, and the work is in a third, which it now names |
| where a producer votes | 1 |
| where a backup is checked | 1 |

The last two prove little, because the page had been given a line for each of exactly these questions.

**The rewrite was then compared with the longer tasks and reference**, though not with the internals. Most of what was cut stands in `--help`, `/openapi.json`, the settings file, the alerts or a refusal. These stood only in the code, and were put back:

- the kinds of line in the books, how withholding is rounded, and the apostrophe in exported ids, all of which an auditor needs;
- links for `(former)` accounts, and that restoring from a bucket needs its variables;
- that only one of two producers must be reachable;
- a gateway's chain id, and that a recipient cannot look a payment up there;
- the clients' `finishImport`, secret votes and proxies, and the section on testing a contract.

The second TypeScript example did not run: it lacked an import and two variables, and did not pass a strict type check. Both examples now pass that, and ran against a devnet from the packed client. No test runs them.
