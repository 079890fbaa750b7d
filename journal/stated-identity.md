# A change of identity is stated, with its reason

**The problem.** A sheet's row with a new address can mean a lost key, a corrected slip, or a newcomer with the same id. The register inferred which, and the fund inferred from
that whose a cash-out was. Each fix added a guess: spells, `--same-people`, `--restore`, giving addresses back, [doubt and assignments](refunds-in-doubt.md). Over 30 cases showed a refund or a
dividend going astray. Eight were open, and most of those came from the latest fixes.

## Whose is a cash-out?

An abstract model made 108,022 refunds, each after the slips were put right.

| It belongs to | Reached another person | Reached a lost key | Waited |
| --- | --- | --- | --- |
| the member's number, as in 0.4.0 | 7,715 | | |
| the address that paid | 0 | 27,295 | 0 |
| **that address, and its successors** | 0 | 0 | 191 |

Only the board knows whether a key is lost, so only `rekey` makes a successor. Shares, dividends and votes stay with the number.

## Choices within that

- **A link names its member.** A correction must end every link *to* the address that it frees. An index from successors back to their keys would do that. Instead each link holds the
  member's number, and counts only while its successor is that member's. Nothing is searched, and a mistaken correction that is undone brings the link back.
- **`rekey --lost`.** The first design released a waiting request by correcting the member to the lost key, and rekeying them again. That seats a key which may be stolen. One statement does it directly.
- **Rows name ids, and not numbers.** Nobody knows a member's number, and an approval already lapses when its member changes. What a number would still prevent is a rerun that swaps two ids back.
  So where an id passes on, its member is named by address.
- **The key that paid can always cancel**, unless it is retired. Otherwise a stranger whose address was in a row by mistake could never have their coins again.
- **The same id at the same address still brings a leaver back.** That row changes nothing about them, and a registrar needs it.
- **`move` stays**, since scripts use it. Its manual gave an earlier address one meaning, to undo a move, so that is a correction.
- **A list still takes a leaver's id.** Refusing all of them would have broken scripts. The bug was a check that knew only each address's last id. It now starts from the pending proposals.
- **The register refuses too**, and not only the command. An import of 0.5.0 that is half loaded at the move would otherwise split a moved member in two. One that moves nobody loads on.

## A correction to a retired address

Two stories leave the same record: Ada is rekeyed away from a key, and Ben is corrected to it. In one the key was always Ben's. In the other it is stolen, and the correction is a slip.

| Option | Outcome |
| --- | --- |
| The correction erases the loss | Undoing it frees the stolen key (F2712). While it stands, the thief gets refunds |
| The loss is permanent | In the first story Ben's later cash-outs go to Ada. By reasoning, and not built |
| Undoing puts the earlier loss back | The model of refunds showed one member another's cash-out, since that loss can be the false statement |
| **Ask with `--not-lost`, and on undoing retire the key as nobody's** | The slip is refused. If it is forced and undone, the thief gets nothing, and refunds wait for `rekey --lost` |

The command asks, and not the register, since the command is where an address is mistyped. Approvers already had to confirm it.

## Votes of a denied key

The first rule was a log of denials for each member, with records of who had lost a key and from whom a correction had taken it. It needed three patches, and a fourth fault followed.
[One owner for each key](one-owner-for-each-key.md) replaced it. Giving a vote to the key's real owner instead would have inferred how they meant to vote with other shares.

A check in the tally's loop would have cost every member a further read. The tally instead visits the denials since the ballot opened, of which there are mostly none. The module grew by 4.6 KB.

## What it costs

- A renumbering of more than 10,000 members takes several proposals, where one import did it.
- A request of an earlier release whose key was replaced waits for one more approval, though no slip was made. The old record cannot tell a lost key from a corrected one.
- The wrong verb still pays wrongly. The proposal lists the cash-outs that will follow, and nothing else can check it.

## The model

`crates/treasury/tests/model/refunds.rs` has four people who own keys. It knows who asked for what, and none of the contracts' rules. The office swaps rows, gives new keys to the wrong member,
calls the wrong key lost, repairs all that, and has a copy of each slip arrive late.
In 2,000 stories beyond those of the test, 18,322 refunds were made at once and 642 waited for the board, each after a slip. None went astray but by a false word that still stood.
A regression case tells such stories with the real commands, and runs each twice.

The first version failed in two ways. The model found that a request from a lost key fell back into the statement of the wrong row, once its successor was corrected too.
The older model found that a trade of ids with a member who had gone renamed the other one twice, and so did nothing.
A trial of the commands found that a refusal named an import by its first revision, while the import had printed its last.
