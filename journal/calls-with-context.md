# Calls that carry their context, and a past that is unknown

## The problem

Thirteen bugs of the treasury had two causes between them.

- **A call did not say what its signer had seen.** An approval without a basis, or with one from before revocations were counted, could not be told from a late copy of a revoked one (F9, F94).
  Old commands could go on approving imports that they had not checked (F100). A vote carried a time, so clocks decided which of two stood (F182). An undo that found nothing to undo had no way to stop a mistake on its way (F266).
- **The contracts inferred who the members of 0.1.0 were** (F10, F11, F103, F193, F194, F200, F344, F386). Three rounds of fixes each traded one wrong answer for another: the fix of F200 caused F344, and the fix of F344 caused F386.
  A test shows why. Two stories with different right answers leave the same record, so no rule can be right in both.

## What was chosen

| Change | Ends | Costs |
| --- | --- | --- |
| The move to rules 4 lapses every pending approval. Later ones must name a basis whose top bit only the new contracts set | F9, F94, F100 | officers propose again, and old commands can approve nothing |
| An undo that finds nothing to change sends `void_earlier`, a revocation of every proposal | F266 | one short call, in place of a wait of three blocks that proved nothing |
| A vote names the nonces of the votes that it replaces | F182 | a vote by hand needs the view `last_vote`. Both clients' code for dating votes is gone |
| A row of 0.1.0 is a member's only by its exact id and address, a dated later move, or a link that the board approves | F10, F11, F103, F193, F194, F200, F344, F386 | true members whose id or address 0.1.0 changed need a link. The register's `heritage.rs` and two thirds of `past.rs` are gone |
| The register keeps its totals at each revision on which a payout could begin | F351 | one write for each amendment or import |
| `move` and `import` look for a running payout, before and after | F470 | `--despite-payout` where the old key is safe |
| `officers` demands that enough of the new keys have signed something | F471 | a new officer sends one transfer first |

## Options that lost

All of these were only reasoned.

- **Lapse the calls that wait at the move too.** That is simplest, but a payout in line across an upgrade is a documented case, and its officers may have gone home. They may complete an action among
  themselves, and `waiting.rs` holds all that this takes.
- **Number a member's votes 1, 2, 3.** Two devices that both saw vote 1 would both send vote 2, and a vote that fails would leave a gap. Naming nonces needs no agreement on a count.
- **Redirect a running payout to the new address.** A long call reads other contracts as they were at its start. That is what makes its result independent of where it is cut, so the command refuses instead.
- **Have the contract check that an officer has signed.** A contract cannot see an account's nonces, and the board can always lock itself out by losing a key later. The check is against a slip, so it is in the command.

## How it is tested

The model in `crates/treasury/tests/model` no longer drops a step that an old release runs wrongly. It follows the wrong result, and demands that every answer after the move is right, refused, or called unknown.
It upgrades from each release, and through all of them. The stories in `heritage.rs` also demand that an unknown row is right once it has been linked.

## What no design can fix

If 0.1.0 gave both a member's id and their address to another person, the record is that of a member to whom nothing happened. Calling that unknown would call every row of 0.1.0 unknown. The board can correct it with a link.
A vote that an earlier release counted for the wrong member also stays, since it did not record the key.

## An independent try at breaking it

A second model, which had written none of this, read the contracts and ran a board of three on a real node. It approved an earlier `move` and an earlier import during a payout, retired the payee of a
withdrawal that waited in line, voted across a move and back, named boards with unsigned keys, and used the commands of 0.3.0. It found no loss and no wrong answer. It made no new history under 0.1.0, which the model test covers.

- The commands of 0.3.0 *can* still approve, since they ask the contract for a current basis. That is safe, but the manual had denied it. Their `ballot vote` fails with "no method of that name".
- `link` calls itself done for a row that no dividend or ballot of 0.1.0 has. It changes no answer.
- Only reasoned: a vote that was signed with one key and then withheld replaces a later vote by another key, if the board has meanwhile moved the member back to the first.

## A check of "What no design can fix"

The argument holds, but the contracts had excused more than it does (F602). A row went to whoever had its id when 0.1.0 ended and its address at *any* later time. So if 0.1.0 reused an id, and a later import
swapped that member onto the old address, they were shown another's dividend and had that member's vote. The model test allowed any seat that a person had ever had. Once it allowed only those under 0.1.0, one story of 3,000 failed.

The register records the address at the end of 0.1.0, and now only that one counts. The ballots' short cut for an unchanged key had the same fault. A move to the old address and back therefore no longer gives
a member an old row, and `treasury link` does. The model test also demands again that a member about whom nothing is in doubt is never called unknown.
