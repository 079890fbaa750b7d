# How a client picks nonces

Two programs may use one key at the same moment: a treasurer's import, say, and a transfer from
another terminal. If both ask a node for the next nonce, they get the same one. With different
transactions one fails, which is a nuisance. With like ones it is worse: the same bytes have the same
id, so they are one transaction, both programs see success, and one payment is silently missing.

| Option | Why not |
| --- | --- |
| Ask the node, and sign again after losing | Like transactions never lose, so the missing payment remains. Signing again is safe only once the winner is final. |
| The same, with a random far expiry to tell them apart | It cures that, but two bulk senders would collide on nearly every nonce, and pay a round of finality each time. |
| A lock file beside the key | It does not reach a copy of the key on another machine. |
| The node leases nonces | Two nodes would lease the same ones, and anyone could drain another's. |
| **Count up from a random word** | Chosen. |

These were weighed on paper. A signer draws one of about 2^44 words between 2^32 and 2^52, and needs
no request, lock or retry. It costs a word of state for each run of a command, for which the sender
pays 12 units beside a transfer's 43. Two runs with one key draw the same word with a chance of
2^-44, so a key that is used for 100,000 runs has about one chance in 3,500 of ever reusing a word.
The result is then a refusal that names the winner, unless the action is also the same.

The range leaves room below for those who count from zero, and stays exact in JavaScript. The node's
next nonce ignores everything from 2^32 up, or a counting client would walk into a word that a
signer is still using.

A signer now also draws a far expiry, so that like payments on one nonce stay two transactions: see [payment-names.md](payment-names.md).
