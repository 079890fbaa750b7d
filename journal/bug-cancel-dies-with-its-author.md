# F346: a cancel dies with the producer that took it

**Found by** an independent, model-run test of the changes to followers and clients.

**How it showed.** In a halt one producer took a payment and another its cancel, and each had the other's batch. The second died, the rest returned, and the payment was made, in 7 tries of 19.

**Cause.** A producer gives returning peers only its own batches (`replica/flush.rs`, `mempool/spreader.rs`).

**Open.** There was no time. It should also pass on the cancels that it holds of its own transactions. `known-bugs/run F346` showed it in 4 runs of 5.
