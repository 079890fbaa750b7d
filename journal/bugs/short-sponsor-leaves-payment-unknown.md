# F1063: short sponsor leaves payment unknown

**Found by** an independent, model-run test of clients under faults.

**How it showed.** With a nearly empty sponsor, a payment that cannot be made is called unknown, and cannot be settled.

A named payment, as every `transfer` is, opens a word of nonces for 12 units. The clients' check of the funds
counts those only if the nonce is a multiple of 256. So if the sponsor holds the fee for the size but not
those 12, a member's payment of their whole balance is sent, refused, and reported as "unknown". Nothing names
the sponsor, and the note stops the same command after the sponsor is filled. With --control the sponsor holds
too little for the size.

**Cause.** `find_shortage` misses that every named nonce opens a new word.

**Fix.** Where the 12 units decide the matter, both clients ask for every nonce of the word. That is up to 256 small requests, but it is exact, and nodes of 0.4.0 answer them too. To assume that a high nonce always opens its word would refuse payments that can be made.

**Test.** [`ledger/short_sponsor_leaves_payment_unknown`](../../tests/regression/cases/ledger/short_sponsor_leaves_payment_unknown.py).
