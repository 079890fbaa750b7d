# F32: one officer lapses all payments

**Found by** the project's own records, which admitted it.

**How it showed.** One officer lapses every pending payment by cancelling a waiting call, and cancelling a spare last
approval lapses the real one.

**Cause.** A cancel undoes all of a call's writes, so the contract sees only a count of cancels, and cannot tell which
proposal one was for.

**Test.** `tests/regression/run F32` shows both parts.

**Fix.** Under rules 5 the ledger remembers each contract's last 64 cancels, with the method, the start of the input and the place in
line. A cancel then bears only on the proposal that its call approved. See [what an approval rests on](../one-record-date.md).

| Rule that was tried on paper | Verdict |
| --- | --- |
| count only running calls | a spare approval then pays what was just cancelled in line, which is the fault that the count was made for |
| lapse only the canceller's own approvals | the same, if the spare is another officer's |
| lapse the whole of the cancelled proposal | cancelling a spare still lapses the real one |

**Cost.** A proposal still lapses if more than 64 cancels follow its last approval. The others can remove an officer who does that.
