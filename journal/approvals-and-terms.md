# Approvals and terms

The ledger counts approvals of three things: motions about members' accounts, upgrades and stops. Each counter asked only whether an approver
was on the board now. Rules 5 tie all three to a *term*, which ends with any change of the authority's holder, members or threshold.

## Noticing a change

A board is a value in a contract's storage, and the ledger is not told when it changes.

| Idea | Why not |
| --- | --- |
| Store the board's hash with the approvals | They come back when that board returns |
| End the term at any write to the contract | A stranger's call would lapse a stop |
| Use the treasury's own number of the term | Other contracts have none |

So the ledger reads the board before and after each call that lands in the contract which stores it. A board that only other contracts declare
there is watched from its first approval on, and at most 8 are, so that nobody can make a contract's calls dear. Each has a number of its own.
With one count for all, a stranger who found bytes that read as a board could lapse the real one's approvals.
Any further board is [known by its hash](bugs/stranger-lapses-a-lent-board.md).

## Revocations

A motion stays named by its order and its deadline. By its order alone, a second `void` of one member would say "done" and do nothing.
Revocations are numbered for each officer instead, as the treasury's contracts number theirs, and are stored by the order's hash. The 32 bits that an
approval has always carried hold that count and a mark of the term, so the wire is the same. A mark of 0 names no term, which keeps released programs working.
An approval of an upgrade or a stop has no such field, so one that arrives late counts in the term in which it arrives.

## The move from rules 4

Open motions lapse, and so do approvals of upgrades and stops, since nothing says which board gave them. Revocations, voids and the expiries of
batches carry over. The move itself reads none of the guardians' rows: [each guardian catches up by itself](bugs/invitations-kill-the-move.md).

## The model

`crates/ledger/tests/ledger/authority/terms/model.rs` tells random stories of motions, late copies, revocations, upgrades, stops and elections, and
predicts each result. It finds fault with rules 4. It also corrected me once: a revocation records its motion, and so gives it a term.

## Room in the fund

The fund had 7,428 of a module's 262,144 bytes free. These are the same source, and the units of a dividend to 10,000 members:

| The fund's `opt-level` | Its libraries' | Bytes | Units |
| --- | --- | --- | --- |
| `s` | 3 | 254,716 | 74,823 |
| `s` | `s`, which was chosen | 241,688 | 74,910 |
| `s` | `z` | 249,377 | 73,368 |
| `z` | 3 | 236,309 | 83,288 |
| `z` | `z` | 234,472 | 86,064 |

With `z` a dividend takes more than the 82,000 units that released commands prepay. The table of look-alike letters takes 27 KB more, and
new names are ASCII. It stays, because it tells someone who retypes an old name that this was paid, where a bare refusal would invite a second payment under a new name.
