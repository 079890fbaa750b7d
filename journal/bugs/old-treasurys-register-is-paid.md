# F187: an old treasury's register is paid

An independent, model-run test of the clients found it.

**How it shows.** Through a cut-off node, `transfer` pays a register or ballots that an earlier release's command has just made, 1 time in 16, where it should refuse.

**Cause, as far as known.** Only this release's commands give no contract an address that could be a key's.

**Test.** `tests/regression/cases/treasury/old_treasurys_register_is_paid.py`, which `tests/regression/run F187` runs.

**Why it stays open.** To a node that has missed the deployment, that address is exactly like a new key's: a valid point, with no row. So the command
must pay both or neither, and paying a new key in a halt is promised. What is left is a rule by which a transfer to a register fails in its block. There
was no time to try that. It puts a look-up of the recipient's module into every transfer.

**Fixed by paying neither.** Through a node that is not current, `transfer` pays only a contract that the node knows or an account that holds money. For any other address it waits for a current node, and then refuses.
That deleted the test of whether an address is like a key's, and the nonces that deployments skipped. The cost is that a first payment to a new key cannot be queued in a halt. It could not have landed before the halt's end in any case.

A rule by which such a transfer fails in its block was turned down, because a credit must never fail. A producer that still reaches half of an even number of producers could tell a halt from being cut off, but no other node could,
so that was not built. `a_node_that_is_cut_off_takes_a_payment_only_to_an_address_that_it_knows` is the test. The cases that pay in a halt now give their payee one base unit first.

The case made its treasury with the command of 0.2.0, which can create none under rules 4. It now makes treasuries with the present command, until one has an address that is like a key's.
With the `transfer` of 0.3.0 it still strands the money.
