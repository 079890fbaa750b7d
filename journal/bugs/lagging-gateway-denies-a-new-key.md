# F3272: a lagging gateway denies a new key

**Found by** a model-run test of 0.6.0.

**How it showed.** Right after a claim, a second gateway said that the key opens no account.

**Cause.** It asked for the keys without the member's demands, and took any answer for a denial.

**Fix.** A denial is asked for again, of a node that is current and meets the demands.

**Test.** `tests/regression/run F3272`.

**Cost.** During a halt, a wrong key gets "try again".
