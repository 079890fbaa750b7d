# F1622: long invoice number is dropped

**Found by** an independent, model-run test of the fixes of the console and the clients.

**How it showed.** A link's reference loses its end if that is 16 digits after a slash, so the shop cannot tell who paid what.

console.md says that a reference may have slashes. A shop numbers its invoices INV/2027010900000001 and so on.
The console takes the number for one of its own random occasions, and pays with the reference "INV". For the
next invoice it says that the same reference was paid already. With --control the numbers have 15 digits.

**Cause,** from reading the code. The console takes such a part for the random ending of its own links.

**Tried and undone.** The console's own ending is now longer than any reference can be. But counting 16 digits as part of the reference broke every link with a reference that 0.4.0 had made ([F1895](old-link-cannot-be-paid.md)).

**Why it stays open.** 0.4.0 ends its links with any 16 hex digits, so it can make this very link for the reference "INV". No rule can read both rightly. Keeping the digits when none is a letter would give a wrong reference to one old code in 1,845, and printed codes cannot be changed. A shop's own link can: `INV%2F2027010900000001` keeps its whole reference.

**Test.** [`console/long_invoice_number_is_dropped`](../../tests/regression/cases/console/long_invoice_number_is_dropped.py).
