# F6: two payments get one nonce

The project's own records admitted it.

**How it shows.** Two like payments of one key can get one nonce and merge: about 1 in 3,500 after 100,000 runs, and 1 in 9,000 after a million `--id` names.

**Cause, as far as known.** A signer draws one of 2^44 words, and a name's nonce has 52 bits. See [nonces-in-clients.md](nonces-in-clients.md) and [paying-once.md](paying-once.md).

**Test.** `known-bugs/cases/admitted/two_names_one_nonce.py`, which `known-bugs/run F6` runs. It shows only the names.

It is open, as there has been no time to try a fix.
