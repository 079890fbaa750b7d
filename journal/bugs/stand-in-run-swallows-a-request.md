# F1610: stand in run swallows a request

**Found by** an independent, model-run test of lost bank runs.

**How it showed.** Release 0.4.0 pays both in April, Ada in May. A restore loses May's run, and the chain is upgraded. The
treasurer follows the manual: `bank list` shows only Ada's paid request, so they export, and delete that file.
Ben has asked for 500 after they looked. His request is `exported` in the deleted file, and the command names
no request that it closes. With --control he asks after that export.

**Cause,** from reading the code. Those steps end in a plain export, and nothing binds it to the requests that were compared.

**Fix.** The steps by hand are gone. Only requests that the old run's file proves to be paid are closed, or those that the treasurer names. See [lost bank runs](../lost-bank-runs.md).

**Test.** [`treasury/stand_in_run_swallows_a_request`](../../tests/regression/cases/treasury/stand_in_run_swallows_a_request.py).
