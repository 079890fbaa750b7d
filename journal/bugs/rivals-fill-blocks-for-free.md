# F117: rivals fill blocks for free

**Found by** an independent, model-run test of the core.

**How it showed.** Transactions that shared one nonce filled blocks and disks almost for free, and crowded other people's out.

**Cause.** A node took any number of transactions for one nonce, and the losers pay nothing.

**Fix, in part.** A node takes four transactions for a nonce, of which only the first may be over 2 KiB. It puts any other off as `busy`, and the retry is told `nonce_used`.
Taking just one was tried first, and failed two tests in which a sender rightly races themselves.

**Test.** `a_node_takes_only_a_few_small_rivals_for_a_nonce_and_still_takes_its_cancel` in `crates/sim/tests/cluster/admission/floods.rs`, and `tests/regression/run F117`.

**Cost.** The pool keeps a count for each pending nonce.

**What is open.** One cancel still makes one large transaction free, as `--pairs` shows, and each node takes a rival of its own. Three ways to close that were weighed, and do not work:

- A loser cannot pay whenever a block holds it. The state does not say which transaction used a nonce, so anyone could replay old ones at their sender's cost.
- A cancel could pay for a loser in its own block. The sender would then aim the two at neighbouring blocks.
- A node could drop what has lost its nonce. It has promised that what it acknowledged reaches a block, and it seals a batch within milliseconds.

A model-run review named a fourth: the state could keep, for recent nonces, a short id of the winner and of each loser that has paid.
That would work, but it breaks the released promise that a transaction whose nonce is used pays nothing, on which every client's retry and cancel rests. So would any other charge for a loser.

**Since rules 4** a loser of over 512 bytes pays for its size, so `--pairs` is fixed. A node puts off a sender whose money it has seen spent through another. One who reaches several nodes at once still pays too little. See [A large loser pays for its room](../losers-pay.md).
