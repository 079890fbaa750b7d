# F266: an undo is called done before its mistake has landed

**Found by** an independent, model-run test of the clients and connectors.

**How it showed.** An officer moved a member to a wrong address, pressed Ctrl-C and moved them back. The second command said "done before", the first call
then landed, and the next dividend went to the wrong address. `officers` did the same.

**Cause.** The fix of [F208](reruns-of-changes-mislead.md) has those commands send nothing if the register is already as asked. It did not think of a call on its way.

**Fix.** Before they or `import` say so, they wait three blocks, and until none of the officer's calls to the register waits. Then they read it again.
Sending the change anyway would be surer, but that is F208: it lapses everyone's approvals.

**Test.** `an_undo_that_comes_before_its_mistake_has_landed_still_undoes_it` in `crates/cli/tests/nodes/treasury/reruns.rs`, and `tests/regression/run F266`.

**Cost, and what is left.** A command that changes nothing takes three blocks longer. A mistake that a cut-off node holds can still land later, like any
transaction whose outcome is unknown. `cancel` settles that.

**Since rules 4.** The command voids its officer's earlier approvals in place of waiting. See [Calls that carry their context](../calls-with-context.md).
