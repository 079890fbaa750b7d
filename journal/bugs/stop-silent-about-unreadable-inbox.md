# F222: a stop said nothing of an inbox that could not be read

**Found by** the project's own records, as a lead.

**How it showed.** A node that had set aside an unreadable inbox file stopped as if it had handed over all that it had acknowledged. Its operator could then discard the only copy.

**Cause.** The hand-over covers the pool, which never held those transactions.

**Fix.** A stop warns while any `unread-inbox-*` file is there, and says to keep the disk.

**Test.** `a_node_that_stops_says_so_if_it_could_not_hand_over_an_unreadable_inbox`.
