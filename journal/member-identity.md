# Who a member is

The first release knew a member by a text id in some places and by an address in others. Each fault
that followed was one of the two changing: a key that `move` had retired voted again once its member's id
was gone, a reused id overwrote a leaver's vote, and `007` becoming `7` emptied a statement. The cure is
a number that neither changes. The difficulty is that released treasuries, and the snapshots that their
dividends and ballots keep for ever, have none.

Units are counts from `cargo run -p marrowgate-treasury --example costs`, for 400,000 members. I built
only the chosen row of each table.

## Finding a number in a snapshot

| Option | Verdict |
| --- | --- |
| key the rows by number | the payout needs the order of addresses, and no old snapshot has the keys |
| a third map, from number to address | a third write for each member of an import, which is the slowest thing that a treasury does, and still nothing in old snapshots |
| the number is a field of the row, and a member is looked up by each id that they have had | chosen |

The list of ids is written only when an id is corrected. A row with no number has the one that its id
hashes to, with the top bit set. So nothing is migrated, an old snapshot answers like a new one, and the
number is written down the first time that the member moves. A wrong match needs a collision in 63 bits
between two rows that also share an id.

| Units | Released | Now |
| --- | --- | --- |
| a dividend | 2,999,313 | 3,001,758 |
| the dearest chunk of a first import | 217 | 237 |
| a vote | about 50 | 64 |

Nearly all of the rise in the short calls is the size of the modules, which every call pays for.

## Deciding who a row is

A sheet has no numbers, and officers should not have to keep any. So the register decides. An import
already moved a member by removing and adding them, in chunks that load in any order, and such chunks may
be waiting when a chain upgrades. Hence the *spell*: a removed id that is added again before the register
next settles is the same member. That also carries members across an abandoned import.

A corrected id cannot be told by the register alone. When `007` has been removed and `7` is added at its
address, a later chunk might still add `007` elsewhere. I first meant to mark the moving members, but then
every move by a released client would have lost its past. The mark is on the other case: `Leave` says
that the id will not return. That left ids corrected by released clients as new members, so without the mark the
register now takes `7` for `007` on trial, and parts them if `007` is added after all.

An id that returns with a new address after an absence is a returning member or a newcomer, and a sheet
cannot say which. Taking them for one shows a stranger the leaver's dividends and lets them replace the
leaver's vote. Taking them for two costs a returning member a second step. So they are two. That gave up
one protection: the old address is no longer retired, because the leaver may still vote with it. The
client refuses a sheet that gives it back to that id, which is how a lost key would return.

**A wrong guess.** That refusal first looked only at the record of who had left the address. The model
test found sheets that it refused falsely: after a corrected id the record stays while the member holds
the address. It now applies only to an address that is free.

## Votes

A vote that waits behind a tally may run after its member was moved. Each departure from an address now
has its time, and a key speaks for whoever had it when a block first held the vote. The common case, the
same number at the same address in the roll and in the register, reads nothing more.

"The latest vote stands" needs an order, and nonces have none.

| Order by | Verdict |
| --- | --- |
| a count of the member's votes, read before signing | two votes that are signed before either lands have the same count, and the earlier may win |
| the signer's clock, capped near the block's time | a fast clock gives both votes the cap, and the one that arrives later wins again |
| the signer's clock, compared only within one key | chosen |

Without the last part, a thief could date a vote in the far future, and the member's new key could never
replace it. Clients also go past the time of the vote that stands, for members with two devices.

## What is left

- An id that was reused under the first release stays one member. That release wrote the same records for a newcomer
  with a leaver's id as for a member who was given a new address, and a test shows it. Taking them for two would cost every such
  member their past dividends and their vote in an open ballot, and that release's docs promised that an id is a member.
  The same holds for an import that it left half loaded: a member whom a loaded chunk took out looks like one who left years before.
  A dividend paid while the id was free would tell the two apart, but only sometimes, and only by reading every dividend for each line of a statement.
  Each line does name the address that was paid.
- Changing id and address in one import makes a new member. The import shows it as a removal and an addition.
