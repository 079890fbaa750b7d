# F1917: footer is taken for a wrong total

**Found by** an independent, model-run test of the fixes of sheets and the API.

**How it showed.** A report ends in a right total of its shares and one more line, such as its date or the share capital. The
treasurer states the right control totals. The sheet used to load, but that line's year or sum of money is now
taken for a wrong total of shares, and no option lets the sheet in. With --control the line is left out.

**Cause.** treasury/src/sheet/own_totals.rs: `among_words` takes any number after a colon (a date, "14:32"), and `check` refuses any labelled row even where a right total of all bears the sheet out.

**Fix.** Beside a right sum of all shares, a row with other words is not checked.
A first try checked no row at all there, and an existing test showed that a wrong subtotal then passed. Another read no figure among other words, which caused F2200.

**Test.** [`treasury/footer_is_taken_for_a_wrong_total`](../../tests/regression/cases/treasury/footer_is_taken_for_a_wrong_total.py).
