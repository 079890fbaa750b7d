# F1202: ballot page names the wrong block

**Found by** an independent, model-run test of the SDK, ballots and the clients.

**How it showed.** A ballot's page says that shares count as of the block that opened it, though an earlier one decides.

One of two officers proposes a ballot. Ann's shares then rise from 1 to 500, and the other officer approves.
The page says "Shares as of block N", where N is that last approval's block, in which Ann has 500. Her vote
weighs 1, by the record date. With --control her shares rise before the ballot is proposed.

**Cause,** from reading the code. It shows the last approval's block, and not the record date.

**Fix.** The page says that the register of the ballot's proposal counts, and names no block.

**Test.** [`contracts/ballot_page_names_the_wrong_block`](../../tests/regression/cases/contracts/ballot_page_names_the_wrong_block.py).
