# Lost bank runs

A restore can take a run off the chain after the bank has paid it. The first way to put one back was patched three times, and tests
then found nine more faults. They had three causes:

- A request was known by its number, address and amount, all of which a new request can have.
- What had been done was kept in a file's name and in whether the chain had the seal. A run that came back in parts fitted neither.
- Records of 0.4.0 were put back by hand, with a plain export that nothing tied to what had been checked.

## What replaced it

**A stamp.** The fund stores each request's nonce and the time at which a block first held it. A request that waits in line at the
backup gets the same stamp when it runs again. The nonce alone would not do, since a client that counts its nonces uses the lost
one again. The time at which the request ran would not do either, since that changes.

**No state.** Each export holds every record against every stored request, and finds each payment closed, waiting, unsure or lost.
Nothing is renamed, so an interruption or a second restore is no special case.

**A seal of its own.** Requests are put back under the old seal with eight bytes cleared. They keep their references, and no file is
written from such a run, so no file can differ from the first under its message id. A fund's method that marks single requests
would have spared cancelling the unpaid ones between them. But the fund of 0.4.0 needs ranges anyway, and one way is simpler than two.

**Evidence for 0.4.0.** Its file for the bank has the treasury, the amounts and the time that its record lacks, so the command reads
that. Where nothing can tell, as for a request without a stamp that is later than the paid one, the treasurer names each as paid or
unpaid. The next run records the answer, so it is asked once.

A record also lists the requests that were cancelled just before its run closed. Otherwise a restore that lost the cancel too would
have called them paid.

## Cost

A request takes 17 more bytes. Every export reads all requests and records, as the check of payees did before. A run with lost
requests is mentioned by every later export, since the chain cannot know that they were settled.
