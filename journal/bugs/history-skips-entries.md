# F560: `history` skipped entries after a large `take-back`

**How it showed.** A model-run trial from the manual took back the money of 1,100 unclaimed accounts. The treasury's history listed 1,024 of those, and `books` then did not add up. Every balance was right.

**Cause.** The index got a place for each change of a balance, and dropped a repeat only next to its twin. Until then a transaction changed one balance at most twice in a row.
An order changes the treasury's 256 times, between other accounts. A page takes so many entries from the index, so the repeats filled it, and it seemed to be the last.

**Fix.** Each account's place is entered once. That costs a hash set for each block that an archive indexes, which was not measured.
