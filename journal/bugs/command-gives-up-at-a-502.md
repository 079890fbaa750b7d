# F1057: command gives up at a 502

**Found by** an independent, model-run test of clients under faults.

**How it showed.** A command that starts while the node behind nginx restarts fails after one second, and not after 30.

nginx answers 502 meanwhile. A command's first request has a patience of 1 s, to report a wrong address, and
only a gateway's 429 and 503 are excepted. The TypeScript client sits the same restart out. With --control
nginx answers 503.

**Cause.** `greet` repeats only 429 and 503.

**Fix.** A command gives up early only if nothing was found at the address. Any other temporary error gets the whole patience.

**Test.** [`api/command_gives_up_at_a_502`](../../tests/regression/cases/api/command_gives_up_at_a_502.py).
