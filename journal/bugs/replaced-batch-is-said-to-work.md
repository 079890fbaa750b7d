# F2666: a batch whose links were replaced is said to work

**Found by** a model-run review of 0.5.0.

**How it showed.** After everyone was invited again, `treasury accounts` said that both batches work.

**Cause.** It looked only at the batch's own expiry and voiding.

**Fix.** It asks the node about one unclaimed account of each kind. Asking about each would take 400,000 requests for a replaced batch.

**Test.** [`treasury/replaced_batch_is_said_to_work`](../../tests/regression/cases/treasury/replaced_batch_is_said_to_work.py).
