# The treasury's commands at 25 million members

These are single runs of the development build, on a machine whose load was two to three times its 32 cores. The node was not held to 2 cores, and its home was in memory. No member had an address of their own.

| On one producer in the large profile | Took | Most memory | Before |
| --- | --- | --- | --- |
| `create`, up to its first 11,000 chunks | | 1.15 GB | 3.24 GB |
| 3,000 changes | 6.0 s | 28 MB | |
| a list of 12 million, from the command to final | 252 s | 576 MB | over 8 minutes for the lookups alone, by their rate |
| `books`, just after that list; later | 47 s; 0.1 s | 19 MB | it gave up after 30 s |
| `totals` of that list | 219 s | 0.95 GB, in a second run that was stopped at 98% | |
| a dry run of `import` with the whole sheet, and no stated totals | stopped unfinished after 10 minutes | 1.7 GB after 8 minutes | not measured |

**A sheet is packed.** Each row had been a struct and a string, with the id copied into a map. Now the ids lie end to end, and the tables hold positions.

**An import drops the members who have no bearing on it,** as the register's pages arrive. A property test shows that the plan is the same. Changing millions of rows still takes memory for each.

**A list's ids are looked up in the order of their hashes,** which is the register's own. In the file's order the node answered 26,000 a second, and now about 120,000.

A list of 400,000, on four producers in the fast profile, took 7.3 s to accounts. To members' own addresses, whose rows are six times as long, it took 15.6, 11.3 and 8.4 s.

## A year at 400,000 members, on nodes of 2 cores

Four producers ran the fast profile as archives, each pinned to 2 cores at a high priority. It was the development build, and the machine's load was near 120. The members had accounts, and skewed shares.
The commands were those of [the treasurer's tasks](../docs/tasks/treasurer.md), but for the lost key. A clerk proposed, and two of three officers approved. The audit then found no fault in the chain, the books or the totals.

| Command | Took | Most memory |
| --- | --- | --- |
| `create` | 25.7 s | 74 MB |
| a list of 400,000 by a sole officer, from the command to final | 10.7, 10.8 and 10.3 s | 65 MB |
| the same by a clerk, and then the last approval | 10.8 + 1.8 s | 60 MB |
| `invite` | 10.2 s | 54 MB |
| 3,000 changes | 3.0 s | 34 MB |
| `books`, straight after each of the three lists | 0.7, 1.9 and 2.7 s | 24 MB |
| `books` at the year's end | 0.2 s | 23 MB |
| `totals`, of 2 million rows | 20.5 s | 43 MB |
| `audit --books --totals` | 35.7 s | 295 MB |

## 25 million members, on a node of 2 cores

One producer ran the large profile as an archive, pinned in the same way and under the same load. Its home was in memory, and reached 19 GB. No member had an address of their own.

| Command | Took | Most memory |
| --- | --- | --- |
| `create` | 831 s | 1.15 GB |
| 3,000 changes, three times | 5.5, 6.0 and 5.8 s | 34 MB |
| a list of 12 million, from the command to final | 232 s | 567 MB |
| `books`: before that list; straight after it; once more | 0.1 s; **31 s**; 1.1 s | 24 MB |
| a dry run of `import` with the whole sheet and its totals | 324 s | 1.1 GB |

The list paid its stated total, but this chain was not audited. The dry run compared every member, and then rightly refused the sheet, which still had the 1,500 who had left.
`books` waits for the archive's index, which has 12 million payments to enter first. The node's memory peaked at 5.9 GB. It had been 13 GB before [the index was mended](bugs/index-kills-an-archive.md).

## Reading the register without a view

The check for [ids that differ in zeros](ids-with-two-readings.md) came after those runs, and made a long list read every member. In a dry run of the list of 12 million, that took about 165 s of 264 s.
The node's interpreter gives about 140,000 members a second, and a node of 2 cores runs one view at a time.

| Option | Verdict |
| --- | --- |
| The register counts its padded ids | Its module is pinned, and an upgraded register would have no count. |
| The command keeps the ids on disk | The first run is as slow, and a stale copy would weaken the check. |
| The node searches for twins | The node would have to know the treasury. |
| The node lists any contract's storage | Chosen. The same search took about 25 s. |

Only the last was built. Its price is that the command knows how a member is stored, and downloads about 40 bytes for each. It fails if the count is not the register's.

These are single runs on one producer, an archive pinned to 2 cores at a high priority, with its home in memory. The machine's load was 30 to 120, and other work shared those cores.

| Command, at 25 million members | Build | Took | Most memory |
| --- | --- | --- | --- |
| 3,000 changes | development, twice; release | 5.8 and 5.9 s; 6.5 s | 39 MB |
| a list of 12 million, from the command to final | development; release | 272 s; 242 s | 649 MB |
| `books` straight after that list | development; release | **29.8 s; 14.7 s** | 27 MB |
| `books`, the next four times | development; release | 0.1 s; 0.1 to 1.8 s | 26 MB |
| `totals` of one list | development | 127 s | 1.28 GB |
| `invite` | release | stopped after 330 s and 10.7 million links | 727 MB |
| `create` from a 1.9 GB sheet with addresses | release | stopped after 15,000 chunks | 1.99 GB |
| the `import` that resumes it | release | stopped after its first chunks | 1.99 GB |
| `import` of a whole sheet with 10,000 changes, and no stated totals | release | 386 s, beside `invite` | 1.14 GB |

Each list paid its stated total, but the chain was not audited.

**A long CSV sheet is read in parts.** The last row of each part is read again with the next, since a quoted cell may span lines. A property test cuts random files anywhere, and demands the same rows.

**A resumed `create` makes the first plan again,** and sends the chunks that the register lacks. It used to compare the sheet with the register, which holds several copies of each missing row. That was not measured.

## Why `books` waits

The guess was that the index spent its 31 s on entering a row for each of 12 million payments. So a large payout is now one sorted list, in groups of 128, which took 0.7 s to enter.
But the development build then still waited 29.8 s, so the guess was wrong, or at most part of the cause. What that change gains by itself was not measured.

A log of the index's blocks in the release build showed the rest. The index starts on a block only once it is final, and runs it a second time. The block in which the list lands took it 8.4 s,
and each of the next blocks about 1 s. A history waits for the latest final block, so `books` waited for five of those too.
Nothing that waits for a second run can take 2 s on such a node. The chain's own run would have to hand its payments to the index, or `books` would have to take its last lines from receipts. Neither was built.

## A slower export (F881)

At 400,000 members on a quiet machine, `export` had gone from 2.3 s in 0.3.0 to 3.1 s, and `dividend --dry-run` from 2.5 to 3.3 s. Both read the same pages of rows. In the node, most of the loss is in the interpreter, probably because a row
now has more fields. In the command, sorting the compact rows takes longer.

Both were left, since the profile showed a larger cost that 0.3.0 had too. The `hex` crate took a third of the command's time, and 6% of the node's. The API now uses `const-hex`, which was already in the binary, and sends and takes the same text.
The figures are processor seconds for an export, from three runs in turn on a machine with a load of 125. All nine printed the same bytes.

| | The command | The node |
| --- | --- | --- |
| 0.3.0 | 0.79; 0.84; 0.77 | 2.17; 1.12; 1.07 |
| before | 1.00; 0.92; 0.94 | 1.55; 1.51; 1.39 |
| with `const-hex` | 0.63; 0.57; 0.55 | 1.49; 1.32; 1.28 |

The sum is about that of 0.3.0 again, but the node still does a fifth more. Reading several ranges of addresses at once was not built, since a node of 2 cores runs one view at a time.

## The price of a payout

Building the fund for size had made a dividend 2.3% dearer. Each row adds to the one above, at 40,000 members.

| Change | Units |
| --- | --- |
| none | 307,359 |
| no check for overflow on the sum of the parts | 306,159 |
| a second loop for when nobody has moved, which was not kept | 305,519 |
| the iterator's step inlined | 297,920 |

The first guess was the check for moved members, and forcing that inline gained nothing. A dividend to 400,000 now costs 2,983,439 units, against 3,001,770 under 0.3.0.

## Where the model accepts "unknown"

It had excused anyone who was back at their address under 0.2.0. Without that excuse one story failed: a move back erases the departure, so the record is the same whether 0.1.0 or 0.2.0 made the first move.
The model now excuses only a retired address that was brought back, and a directed test shows both histories.

## The targets once more

This was the development build. For the timed rows, one producer ran the large profile as an archive on 2 quiet cores, with its home in memory. For the others, node and command shared a machine whose load was over 100.

| Command, at 25 million members | Took | Most memory |
| --- | --- | --- |
| 3,000 changes, three times | 6.1, 6.0 and 6.0 s | 36 MB |
| a list of 12 million, from the command to final | 270 s | 0.64 GB |
| `books`: straight after that list; the next two times | **23.8 s**; 0.9 and 1.3 s | 23 MB |
| `create` | not timed | 1.12 GB |
| `dividend --dry-run` | not timed | 1.43 GB |
| `totals` of the list | not timed | 1.19 GB |
| a dry run of `import`, with an address in every row and no change | not timed | 1.80 GB |
| the same with no addresses, and other shares in 1 million rows; in 2.5 million | not timed | 1.71 GB; **2.83 GB** |
| a dry run of `bank export`, with 25 million rows of details: read whole; read in parts | not timed | **2.13 GB**; 0.79 GB |

`invite` and `audit` were not run at this size, and no large import was sent.

**An import takes about 750 bytes for each row that changes,** so it passes 2 GB at about 1.4 million. Before these runs it also made every row into JSON, whether or not that was printed. What dropping that gains was not measured.
The rest is in the plan, which holds each row as it was, as it will be, and as a change. Packing those would touch the review, the resumption and the approvers' check, and was not built. Cutting one import into several would let a dividend go by half of it.

**The chain's own run cannot hand its payments to the index.** Listing a long call's credits is the slow part, and a block would then wait for it. Receipts do not say what a call took in or paid out either, so `books` still waits.

**A year at 400,000 members** was followed again from [the treasurer's tasks](../docs/tasks/treasurer.md) and [cash-outs](../docs/tasks/cash-outs.md), on four producers, with a clerk, a registrar and two of three officers approving by command. No command failed, and the audit found no fault in the chain, the books or the totals.

On four archives in the fast profile, each pinned to 2 of 6 quiet cores which the command shared, a list of 400,000 took 10.5, 10.6 and 9.3 s from the command to final. `books` took 0.4, 0.3 and 0.2 s straight after each.

**A list could be overtaken.** The test of upgrades changes the register while it pays a list. Once, a change fell between the lookups and the start of the upload, and `pay` stopped. It now looks the members up again.

## An import that changes every row

| Option | Verdict |
| --- | --- |
| A packed list beside the plan, for rows in which only the shares change | Joiners, leavers and moves would stay large, and the rules would stand twice. |
| A second packed sheet for each side of the plan | About 170 bytes a row, by estimate, which is 4 GB for 25 million. |
| Positions in the packed sheet | Chosen, and the only one built. |

**The plan keeps no row and no change.** A member of the register is 12 bytes that point into the sheet, and each order of the rows is a list of positions. A chunk is made when it is hashed, and again when it is sent.
The tree is built only for the packing that is used. An approver decodes the published rows into the same form. Text and JSON are printed as they are made. What each of these gains by itself was not measured.

The earlier planner is now a test's oracle. For 85,020 seeded registers and sheets, both give the same rows, chunks, proofs, published bytes, warnings and refusals, and the approver reaches the same plan.
Two rows with the same id and weight, which a renumbering can give, had been left to an unstable sort. They now always follow the sheet. The test first expected an approver to see them in the proposer's order, which was wrong: an approver's sheet is in the order of addresses.

These are single runs of the development build, with stated totals, against one archive in the large profile. The machine's load reached 1,000, so the times say little. There was too little disk for 25 million members and an audit of them.

| Most memory, in MB: before; now | 1,562,500 members | 6,250,000 | 25 million now, on a straight line |
| --- | --- | --- | --- |
| a dry run, with other shares in a tenth of the rows | 283; 101 | 852; 260 | 900 |
| in every row | 1,674; 124 | 5,818; 379 | 1,400 |
| the same with `--json` | 5,197; 130 | | |
| sending and loading that import, now | | 438 | at most 1,750 |
| a dry run in which a quarter get other shares, and a sixteenth each move, leave and join | 831; 117 | | |
| `approve --dry-run` of that import | 828; 132 | | |
| proposing it, and approving and loading it, now | 157 and 140 | | |
| a dry run that gives every member an address of their own, now | | 677 | **2,600** |
| `invite` of all, which is unchanged | 94 | 216 | 700 |
| `audit` of the loading, the invitation and a dividend, which is unchanged | 490 | 737 | 1,700 |

Wherever both builds ran, they printed the same bytes. After the loading, the earlier build found the register equal to the sheet.
A dry run with 6.25 million changes took 111 s of processor time, against 175 s.

A changed row now takes about 20 bytes. The miss that is left is mostly the sheet's own, since 25 million addresses and their table take 1 GB.
The addresses that members have given up are still held whole, so a register with millions of those takes more. That was not measured.

`books` was left as it is. Both ways to end [its wait](#why-books-waits) change what a block's run or a receipt gives.
