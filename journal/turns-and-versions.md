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
- An order must be sent within an hour of reading its basis.
- Nothing was removed: the dates are frozen in `legacy/rules5_orders.rs` and `rules5_motions.rs`.

## Three holes that it left

| Hole | Cause |
| --- | --- |
| An order of a lost block counted again for an hour after a restart | The counters went back with the state |
| A cancelled stop still counted | A stop had no withdrawal |
| `cancel --nonce` at a node that never saw the order spared a copy | The command, and not the ledger, withdrew what a block held |

The basis already had the signer's cancels, but was judged only on arrival. Now an approval is judged again whenever it is counted: it stands only in its term, and only until its signer's next cancel.
The term includes the timeline. No signed byte has changed, and so no client.

| Option | Verdict |
| --- | --- |
| The timeline only in the term's number | Ends late copies, but an approval whose withdrawal was lost would stand again |
| A row that a restart writes | A restart from before the move to rules 6 could not write it |
| A new action that withdraws a stop | Another wire form, which would leave the third hole |
| A cancel that names its order | Its sender may have only the nonce |
| The count of cancels inside each stored approval | Three stored forms of rules 5 would change |
| **That count in a row beside it, written only if it is not 0** | Chosen. Rules 5 write nothing, and their approvals are right after the move |

We first assumed that a block's transactions belong to the epoch that it begins. The handover runs after them, so a lost order would have counted in the new timeline's very first block, which is
where a pool's leftovers go. The timeline is now set before them.

The stories in `intentions.rs` had copied the command's withdrawal. Without it they failed on an upgrade, and now pass.

It costs an officer their pending approvals when they cancel an unused nonce for another reason, such as a stuck payment. Every restart costs the board its pending approvals. At first it ended a running upgrade too, which the simulator refused: that has been counted, and must land.

A treasury's own approvals had the first hole in another form. One that was signed on lost blocks named a count of revocations from the future, and so outlived a `revoke` on the new timeline.
Lapsing them all at a restart would have failed calls that a restore promises to keep. So that count now jumps to the clock, which a restart does not turn back. The count of cancels has no such cure yet.
