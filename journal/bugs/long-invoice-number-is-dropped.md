# F1622: long invoice number is dropped

**Found by** an independent, model-run test of the fixes of the console and the clients.

**How it showed.** A link's reference loses its end if that is 16 digits after a slash, so the shop cannot tell who paid what.

console.md says that a reference may have slashes. A shop numbers its invoices INV/2027010900000001 and so on.
The console takes the number for one of its own random occasions, and pays with the reference "INV". For the
next invoice it says that the same reference was paid already. With --control the numbers have 15 digits.

**Cause,** from reading the code. The console takes such a part for the random ending of its own links.

**Fix.** The console's own ending is now longer than any reference can be. A link that 0.4.0 made, with a reference, is still paid once, but its 16 digits now count as part of the reference.

**Test.** [`pages/long_invoice_number_is_dropped`](../../known-bugs/cases/pages/long_invoice_number_is_dropped.py).
