# F32: one officer lapses all payments

**Found by** the project's own records, which admitted it.

**How it showed.** One officer lapses every pending payment by cancelling a waiting call, and cancelling a spare last
approval lapses the real one.

**Cause.** A cancel undoes all of a call's writes, so the contract sees only a count of cancels, and cannot tell which
proposal one was for.

**Test.** `known-bugs/run F32` shows both parts.

**Why it is open.** The docs promise that the count rises with each waiting call that an officer cancels, that every approval of a
payment lapses with it, and that a cancelled payout cannot be restarted by an approval that was recorded or waiting.

| Rule | Verdict |
| --- | --- |
| count only running calls | a spare approval then pays what was just cancelled in line, which is the fault that the count was made for |
| lapse only the canceller's own approvals | the same, if the spare is another officer's |
| lapse only the cancelled proposal | right, but the ledger would have to keep every cancelled input outside the locked storage, for a new host call. It ends the second promise too, and still cannot tell a spare from the real one |

So it errs towards paying nothing. The others can remove the officer, since that approval never lapses at a cancel.
