# F1622: long invoice number is dropped

**Found by** an independent, model-run test of the fixes of the console and the clients.

**How it showed.** A link's reference loses its end if that is 16 digits after a slash, so the shop cannot tell who paid what.

console.md says that a reference may have slashes. A shop numbers its invoices INV/2027010900000001 and so on.
The console takes the number for one of its own random occasions, and pays with the reference "INV". For the
next invoice it says that the same reference was paid already. With --control the numbers have 15 digits.

**Cause,** from reading the code. The console takes such a part for the random ending of its own links.

**Tried and undone.** The console's own ending is now longer than any reference can be. But counting 16 digits as part of the reference broke every link with a reference that 0.4.0 had made ([F1895](old-link-cannot-be-paid.md)).

**Tried next.** No rule can read both rightly, since 0.4.0 can make this very link for the reference "INV". Keeping only an ending of 16 decimal digits still dropped a shop's own ending with a letter in it.

**Fix.** A reference is taken whole. Only the console's own ending, which no reference can hold, is left out.

**Cost.** A code of 0.4.0 is paid with its ending after its reference, and is refused if the two are too long together. It is still paid once.

**Test.** [`console/long_invoice_number_is_dropped`](../../tests/regression/cases/console/long_invoice_number_is_dropped.py).
