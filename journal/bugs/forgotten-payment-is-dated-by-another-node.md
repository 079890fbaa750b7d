# F3267: a forgotten payment is dated by another node

**Found by** a model-run test of 0.6.0.

**How it showed.** Behind a balancer, a rerun of `transfer` paid again a minute after the first run.

**Cause.** One node said that the nonce was used before its history begins. A second request asked where that is, and reached an archive, so the payment looked as old as the chain.

**Fix.** The refusal itself carries `first_height`. Without it, the payment's age is unknown and the command refuses.

**Test.** `tests/regression/run F3267`.

**Cost.** At a node of 0.6.0, a like payment that the node has forgotten needs `--id`, however old it is.
