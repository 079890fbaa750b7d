# Record dates, and a dividend's terms

## The problem

An approval of a dividend, a grant or a ballot named the register's revision, and lapsed with any change. A real register changes every day, and a board takes days to approve.
In a trial, one day's import silently lapsed a pending dividend, a ballot and a move.

## The design

The first approval keeps a snapshot of the register, which costs the same at any size. The payout takes its members and shares from that, and its addresses from the present, since a member may have reported a lost key meanwhile.

| To find a member's present address | Verdict |
| --- | --- |
| Look each one up | 2 to 4 units a member on top of 7.5. Only reasoned. |
| Merge in the addresses that were ever left | That record holds only an address's last leaver, and a move back deletes it, so two trades can hide a move. |
| Collect the moves since the record date in memory | An import can move more members than 2 MiB holds. |
| **A map of the addresses that movers left, merged in as the payout goes** | Chosen. A move takes three more writes. A payout with no move since its record date skips the merge. |

A plain dividend to 100,000 takes 7.52 units a member with this. The fund stores the few addresses that it forwarded, so that a statement says where the money really went.
Keeping a second snapshot for that would have halved a statement's page, since a view can open only 16.

**A proposal's id no longer holds the revision.** I first kept it there. But a revocation is recorded by the id, so a late copy of a revoked approval would have made a new proposal at the new revision, and counted.

**An amendment lapses only if a member whom it names has changed.** Each row and each leaver's trace has the revision that last wrote it. Comparing the row's contents would be cheaper, but would let a late copy
redo a move that has been undone. The first import's rows have no revision, which saves 8 bytes each. The model found that my first test for "the first import" also matched every later amendment of a treasury of 0.1.0.

**Units.** An approval prepays for the members that its officer saw, and the lapse used to protect that. Now it prepays for 1% more, and fails in its first step beyond that, where it would otherwise spend its whole fee for nothing.

**Freeing.** The ledger had no way to free a kept snapshot, so rules 4 add `snapshot_remove`. A proposal that lapses leaves no write, so each new record date looks at three others and frees those that have lapsed.

## Terms

Rounding, a minimum and withholding need three divisions a member. With the host's 128-bit `mul_div` they took a dividend from 7.5 to 9.1 units a member, which is 3.6 million for 400,000.
Parts that fit 64 bits now use the machine's own division.

## Found on the way

With the new stories, the model showed a key whose leaver's row was unknown being told that it "belongs to nobody", if a newcomer had the key too. It is now told that this is unknown.
