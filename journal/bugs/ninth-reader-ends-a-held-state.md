# F3324: a node drops a held state early

**Found by** a model-run test of 0.6.0.

**How it showed.** A client that paged through balances got 410 after 10 s, where 30 are promised, while another read 10,000 balances in each block.

**Cause.** A node holds 8 states, and drops the least recently used.

**Fix.** None yet.

**Test.** [`api/ninth_reader_ends_a_held_state`](../../tests/regression/cases/api/ninth_reader_ends_a_held_state.py), which is expected to fail.
