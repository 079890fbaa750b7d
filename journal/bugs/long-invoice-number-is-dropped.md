# F1622: long invoice number is dropped

**Found by** an independent, model-run test of the fixes of the console and the clients.

**How it showed.** A link's reference loses its end if that is 16 digits after a slash, so the shop cannot tell who paid what.

console.md says that a reference may have slashes. A shop numbers its invoices INV/2027010900000001 and so on.
The console takes the number for one of its own random occasions, and pays with the reference "INV". For the
next invoice it says that the same reference was paid already. With --control the numbers have 15 digits.

**Cause,** from reading the code. The console takes such a part for the random ending of its own links.

**Fix.** None has been tried yet.

**Test.** [`pages/long_invoice_number_is_dropped`](../../known-bugs/cases/pages/long_invoice_number_is_dropped.py), which is expected to fail.
