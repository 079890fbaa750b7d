# F3271: a gateway forgets what its archive has

**Found by** a model-run test of 0.6.0.

**How it showed.** A member's old payment was unknown, although the gateway's second node had it.

**Cause.** The other nodes were asked only after a 410, and an unknown id gets 404.

**Fix.** They are asked about any id that is not the member's at the node in use.

**Test.** `tests/regression/run F3271`.
