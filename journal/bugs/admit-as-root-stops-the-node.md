# F3265: `peers admit` as root stops the node

**Found by** a model-run test of 0.6.0.

**How it showed.** The settings became root's with mode 640, and the node could not start.

**Cause.** Replacing a file kept neither its owner nor its mode.

**Fix.** It keeps both.

**Test.** `tests/regression/run F3265`.
