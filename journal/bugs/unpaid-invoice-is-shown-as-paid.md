# F1404: an unpaid invoice is shown as paid

**Found by** an independent, model-run test of the console.

**How it showed.** After `INV/2027/001` was paid, the link of `INV/2027/002` said "You have paid this". The shop got the reference "INV". A link with a price and no reference said the same at the next sale.

**Cause.** The page read two parts of the path after the amount, and took the second for the random end of its own links.

**Fix.** All those parts are the reference, unless they are one part and 16 hexadecimal digits. Refusing such links would have hidden those that 0.4.0 has paid. A paid link shows its date, and one without a reference says that a new purchase takes a new payment.

**Test.** "each link with slashes" and "what was paid under release 0.4.0" in `web/test/paying.test.ts`.

**Cost, and what is left.** The chain does not say which of several links with one start 0.4.0 paid, so each of them says that it may have been paid. A reference of one part, a slash and 16 such digits needs `%2F`.
