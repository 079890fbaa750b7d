# A member's views

**Problem.** The gateway chose the fields of a node's replies, but passed a contract's output on whole. A statement so named the payee of a short list ([F3282](bugs/statement-shows-anothers-payment.md)), and a token showed any balance ([F3283](bugs/token-shows-anothers-balance.md)). The test of two chains missed both: it had no list and no token, and it masked every hash.

**Options.**

| Option | Outcome |
| --- | --- |
| A new view in the fund | Needs new rules, and leaves older chains open. Not built |
| Decode by the interface, and put zeros in every field that is not listed | A new field would silently read as 0, which is a wrong answer. Not built |
| Keep a list's line and blank its figures | The line still shows that someone else was paid, and when. Not built |
| Decode into the type that the table names, and build the reply from that | Chosen |

A statement and a result are rebuilt field by field. The other views keep every field, and a test fails until each field of each allowed method is listed in `judged.txt`. So whoever adds a field must judge it.

Leaving lines out changes what `skip` counts. The gateway therefore reads the fund's pages from the first, and charges the key for each.

A token's author is a stranger, so its methods are judged by their form. A receipt does not say which contract made an event, so only memos are kept.

**Left.** A token's failure is in its author's words. A returned payment's note is its reference at the bank, which holds its row's number. A `Payment` of a list now describes the member's row alone, which the manual says.
