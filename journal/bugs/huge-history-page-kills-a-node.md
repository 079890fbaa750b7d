# F1639: huge history page kills a node

**Found by** an independent, model-run test of the fixes of the engine, the index and the audit.

**How it showed.** A few requests for one page of a history kill a producer with 1 GiB and four threads.

A page is bounded by its 1,000 transactions, but a callee gets an entry for each account that it pays, and now
its memo on each. For 2 coins a stranger's callee pays 310 accounts 1,000 times, so a page of its history has
126 MB. That is built whole before the bound on unread replies is asked. The stranger asks for it 16 times at
once. With --control the same contract is called directly, which gives it one entry for each call.

**Cause,** from reading the code. A page takes all of one transaction's payments, and is built outside the API's bound on memory. The memos of F1104's fix nearly doubled it.

**Fix.** A page has at most 4,096 entries, which is about 2 MB, from whichever end it is read. A cursor can lie within a transaction, and only the rows of the page are read. The cost is that a transaction with more entries than that spans pages.

**Test.** [`backup/huge_history_page_kills_a_node`](../../tests/regression/cases/backup/huge_history_page_kills_a_node.py).
