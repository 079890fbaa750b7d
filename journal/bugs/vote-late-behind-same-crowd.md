# F190: a vote is late behind a crowd at its own contract

An independent, model-run test of the ledger and clients' records found it.

**How it showed.** A vote that was acknowledged a minute early was judged late, behind a stranger's calls to the same ballots while a tally locked them.

**Cause.** Each contract's calls left a node in the order of arrival, and the node took 128 MiB of them, which blocks park in over 100 s.

**Rejected.** A lane for each sender. Keys cost nothing, and with equal bytes for each, 1,700 large calls from 1,700 keys all come due together, ahead of the vote.
Only an order that later calls cannot enter ahead, with a bound at the door, bounds a wait.

**Fix.** Half of the bytes go to the oldest *light* call: one whose sender has at most 2 KiB pending for that contract. And a node refuses a call behind more than blocks park in 30 s, counting the other
producers that have a crowd.

That estimate was at first wrong on small blocks, as an independent, model-run reading of the tests found: the test allowed 60 s, and measured 53. One batch could be as large as all that a block takes of such calls, so blocks went half empty.
Halving the estimate there refused short calls that did fit, and failed the test of a follower's thin link. So such a batch now has at most an eighth of those bytes, and the estimate counts seven.
The test demands 30 s and the six slots of a prompt call, on three sizes of block, and measures 27 to 29 s.

**Tests.** `a_short_call_passes_a_crowd_at_its_own_contract` (21.6 s before, 2 s after) and `a_node_refuses_calls_that_would_wait_long_for_a_block_however_many_keys_send_them` (107 s before) in
`crates/sim/tests/cluster/admission/floods.rs`, and `tests/regression/run F190`.

**Cost.** A node takes 33 MB of calls to one locked contract at once, or 160,000 short ones, where it took 128 MiB. The rest must be sent again.

**Limit.** Worked out, and not run: a stranger with over 9,000 funded keys can queue 19 MB of light calls ahead of a vote, and then crowd other producers, which divides this one's share of a block. The estimate is too high by up to about half where other transactions fill the blocks and the calls are short, or where a block has room for only one or two of them. A follower does not see its producer's queue.
