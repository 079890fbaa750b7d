# F1116: smaller blocks strand a deployment

**Found by** an independent, model-run test of clients' records.

**How it showed.** A deployment that a lone producer accepts just before `ordinary_units` is lowered stays pending for ever.

A transaction weighs at most a block, so that any one fits. But `Batches::insert` in
crates/replica/src/chain/batches/mod.rs weighs a batch once, and `set_epoch` does not weigh it again. A
treasury's module weighs 255,000 units. Once blocks hold 200,000, no block takes the batch with its old
weight, and its author never seals the transaction again. Two such deployments fill its pool, so the node also
refuses every payment as `busy` until it is restarted, while it calls itself healthy. Among several producers
the wait ends after 60 s, when the others forget the batch and are sent it again.

Deployments are sent while the change is decided. With --control the new figure is 300,000.

**Cause,** from reading the code. `Batches::set_epoch` does not weigh its entries again.

**Fix.** That of [the stranded waiting calls](smaller-blocks-strand-waiting-calls.md): a change weighs every held batch again. A batch of several transactions weighs at most 65,536 units, which the smallest block holds.

**Test.** `tests/regression/run F1116`.
