# F2551: a browser's event stream ends for good behind nginx

**Found by** an independent, model-run test.

**Cause.** nginx answers 502 while the node is down, and a browser gives up at any status but 200. No change of the node can help, since it is not running.

**Fix.** The manual gives nginx a reply that has the browser try again. The case reads those lines from the manual.

**Test.** [`api/event_source_dies_behind_nginx`](../../tests/regression/cases/api/event_source_dies_behind_nginx.py).
