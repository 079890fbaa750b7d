# F3402: a producer that is catching up asks for a restore

**Found by** a model-run test of 0.6.0.

**How it showed.** Under load and faults, sound producers logged the error that a follower holds a final block which their disk lacks.

**Cause.** The error came after 5 s, even while the producer was running those blocks.

**Fix.** The wait begins again whenever its height rises.

**Test.** None: it was not reproduced.
