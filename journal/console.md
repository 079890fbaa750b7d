# The web console

The console has to stay light beside blocks of 100,000 transactions and dividends of 400,000 rows,
hold a member's key on plain HTTP, and show strangers' text. No alternative below was built, except
where a number says so.

## Where the plot's numbers come from

A block's reply lists every id, 67 bytes each in JSON. Reading 60 of them to count would be 400 MB at
the target rate, for every viewer. The event stream without outcomes has no counts, and a browser
that timed its events would measure its own clock's error and start with an empty plot.

So the node counts each block once, while it is fresh in the cache, notes when it became final, and
serves the last 128 as `/v1/activity`. The cost is that the plot is empty after a restart.

## Polling, not the event stream

A browser allows six HTTP/1.1 connections to a host, and each tab's stream would hold one for good.
Each panel instead asks again a second after its last answer, and not while its tab is hidden. A
missed answer then needs no recovery. The client waits for a transaction in the same way.

## Signatures in JavaScript

`crypto.subtle` is absent on plain HTTP, which the test confirms by serving the page under a name
other than `localhost`. It also has no BLAKE3, and does not promise ZIP-215. The noble libraries
have all three, and the shared vectors include small-order and unreduced keys. The price is that a
remembered key cannot be non-extractable, so by default none is stored.

## A remembered key needs a passphrase

The console stored a remembered key's seed in `localStorage`. After **Forget this key**, a search of Chromium's profile still found it, in
`000005.ldb`: the store only appends, and a removal is one more record. A page cannot make the browser erase anything.

| Option | Verdict |
| --- | --- |
| overwrite the value before removing it | that appends too |
| encrypt it under a random key in another store of the browser | both halves then lie in the same profile, and linger alike. It would pass a search for the seed and protect nothing |
| a non-extractable `crypto.subtle` key | absent on plain HTTP, and it is kept in the profile as well |
| remember nothing | members would look for a file on their phone at every vote |
| **encrypt it under a passphrase** | built. The secret that opens what lingers was never on the disk |

Only the last was built, and the others only reasoned. It costs a passphrase in each new tab, and a weak one can be guessed offline.
A key that an earlier release stored still opens, since its owner may have lost the file. Its page asks for a passphrase, and says that the old copy may linger.

## Six more wrong answers

A later model-run trial found these. Each test is in `web/test`, and was seen to fail on the console as it was.

| Showed as | Cause | Cure |
| --- | --- | --- |
| "Your cancel worked" beside "Number 1 in line", after a restore | a final outcome was noted for good, for nodes that delete old blocks | a note from an earlier visit counts only below the node's `first_height`, and never against a call that the node still has open |
| another member's row for an address | the lookup went through whoever has the address now | the dividend's rows are in the order of addresses, so one read finds the row that was paid there. The present holder's follows it |
| no vote and no word, when the page was left 0.8 s after the press | the press first read from the node, and signed only afterwards | the vote is ready before the press, and is noted at once: see [calls-with-context.md](calls-with-context.md) |
| no warning that a cancel lapses the other withdrawals | the page knew nothing of treasuries | a warning, which stands until the page knows that it does not apply, so that a slow read neither hides it nor delays the cancel |
| "at least 30 s left" just before the end | the estimate is for all the prepaid units, and the call needed fewer | the page states that condition. Nobody knows how many units a call will need, so there is no true bound to give |
| a rate of 0 for a transfer every 2.5 s | rounding, and ten short blocks can fall between two transfers | two significant digits, over at least 10 s |

Dropping the noted outcomes altogether would have been simpler. But every old vote would then "be unknown, and may or may not count" once its block was deleted.
One case is left: if a restore loses a cancel, its call then ends, and the node deletes both blocks before the member comes back, the page still goes by its note.

## What was missing or unclear

- A receipt keeps no recipient, amount or input, so a page built on the status route cannot say
  what a transfer did. `/v1/transactions/{id}/signed` reads it from its block.
- The first screenshots showed a dividend of 1,000 coins as `"amount": "1000000000"` among a call's
  arguments. Values are now walked beside their type, so every amount is in coins.
- A running dividend was labelled `propose`, the method that starts it. It now carries its order's name.

## Saying only what is true

A trial in Chromium found twelve steps on which the page said or did something wrong. They had four roots.

| Root | Showed as | Cure |
| --- | --- | --- |
| What was signed lived in the part that signed it | a failed vote or cancel vanished with its form; a reload lost a waiting vote | `sent.ts` notes each transaction in storage before it is sent, and pages derive their words from the notes |
| Each tab copied the key once | a forgotten key signed elsewhere | the key is asked for at the moment of signing, and forgetting is broadcast |
| An answer was kept until a better one came | "verified" beside an old balance; a rate in a halt | one `moving` flag from the node's own word; a failed proof replaces a good one |
| A button was replaced in place | a double click cancelled a dividend | the question opens below, and such buttons ignore their first 0.6 s |

- `storage` events alone would not do for keys. A key opened from its file in two tabs is in no storage, so a
  `BroadcastChannel` carries the forgetting, and a frozen tab misses events, so signing looks again.
- A slot for each remembered key was weighed. Forgetting one would then open the next at a reload, on a
  shared computer someone else's. One slot that no other key may overwrite is easier to understand.
- The API has no list of a sender's open calls, so another device cannot name a waiting vote. It says
  that one may be waiting whenever the ballots have a line, and "You have not voted" only otherwise.
- Moving the confirm button was not enough by itself: with "Keep it" under the pointer, a double click
  opens the question and shuts it again.
- The stall banner used the device's date, so a clock 25 s fast raised it. It now times the height itself.

## Vectors that are checked, not compared

Making the vectors in the Rust test and comparing files would tie them to every price, because fees
are in the state root. So both languages verify the stored proofs, and a test against a real node
verifies fresh ones all through a payout.

## At full size

On a shared, heavily loaded 32-core machine, over loopback, in Chromium at phone width, three times each from a cold page:

| What | Time |
| --- | --- |
| a real block of 100,000 transfers, until its first ids show | 0.7, 1.2 and 1.9 s |
| `/v1/transactions/{id}/signed` for its last transaction | 0.09, 0.10 and 0.22 s |
| a dividend of 400,000 rows, until its first rows show | 0.5, 0.5 and 0.6 s |

The block's page downloads all 6.7 MB of ids, which a slow link will feel. Pages of ids in the API would cure that.
