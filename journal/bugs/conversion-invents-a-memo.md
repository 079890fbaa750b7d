# F1646: conversion invents a memo

**Found by** an independent, model-run test of the conversion of an index.

**How it showed.** The conversion gives a payment the memo of another payment, to somebody else.

In one transaction a callee is called twice. It pays Ann with the memo "inv7", and then Bob with none. The
archive of 0.4.0 has lost one segment when it is upgraded, and fetches it from the producer within seconds.
Nothing is given up, but the index is converted, and never made again. Bob's history now says "inv7" for
good, while another archive says that there was no memo. With --control no segment is lost.

**Cause,** from reading the code. The old rows do not say which call made each payment, so the conversion gives them the callee's one memo in that transaction. It came with the fix of F1290, whose loss was worse.

**Fix.** The conversion guesses no callee's memo, and a converted index is made again as soon as the archive has every block. While blocks stay lost, old payments of callees show no memo, which no earlier release kept. See [An index that is never thrown away](../irreplaceable-index.md).

**Test.** [`backup/conversion_invents_a_memo`](../../tests/regression/cases/backup/conversion_invents_a_memo.py).
