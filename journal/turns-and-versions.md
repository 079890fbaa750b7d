# Orders name a turn and a version

## The problem

Rules 5 took an order's expiry for its date, and failed whatever was dated before something that bore on it. Each kind of event needed a date of its own, and four bugs were still open:

| Bug | What the dates missed |
| --- | --- |
| F2311 | A motion had the date of its proposal, and not of the approval that corrected a mistake |
| F2452 | The cancel of an unused nonce had no date |
| F2453 | A copy that already waited was not judged again |
| F2455 | A cancel was dated by its block, and its correction by the block before |

Every model test had copied the rules, so none saw these. `authority/terms/intentions.rs` knows only what officers signed and were told. Under rules 5 it finds an undone order that lands, for each of its three subjects.
Under rules 6 it passes 1,800 stories, and fails without any one of the turn, the count of cancels, the version, the term, or one approval at a time.

## Options

A first model in Python told 50,000 stories, without elections.

| An order names | Stories that failed |
| --- | --- |
| only an expiry | 29,695 |
| its subject's version | 13,527: a cancel, a withdrawal and a failed order change no version |
| its signer's turn | 3,367: another officer's change raises no turn |
| a nonce that all the signer's orders share | 25,351: a withdrawal can lose it |
| **a turn and a version** | **0** |

The term is named too, as it already was for motions.

## Where the ledger differs from that model

| The model | The ledger | Why |
| --- | --- | --- |
| one turn for each key | one for each key and subject, plus the key's cancels | `take-back --all` sends 1,563 orders for 400,000 members, which would have taken a block each. Signing future turns is no way out, since a withdrawal would make the next one valid |
| every order raises the turn | only one that names the present turn | Whatever was signed before a late order is late too. Raising it could only fail a timely one |
| the cancel of a waiting upgrade raises nothing | it raises the turn of that digest alone | Otherwise a rerun that was still on its way landed after the cancel. Raising the whole turn brings F2455 back |

A turn is thus a sum of three counters. Since each only rises, the sum stays the same just if all do.

An invitation's later approvals ignore the version. Otherwise proposing one batch would end the approvals of every other that were on their way.

The term's number is a hash of its counts and of the board. The sum of counts that rules 5 used can come twice when an authority changes hands.

## What it costs

- An order is 16 bytes longer and needs one more request. A cancel of an unused nonce writes one row.
- If a mistake and its correction are both on their way and the mistake arrives first, the correction fails and says so.
- An order must be sent within an hour of reading its basis. That bounds what a restore can bring back.
- Nothing was removed: the dates are frozen in `legacy/rules5_orders.rs` and `rules5_motions.rs`.

## What stays open

- A stop cannot be withdrawn, so cancelling one does not end a copy that a block holds.
- `cancel --nonce N` at a node that never saw the order cannot know what to withdraw.
