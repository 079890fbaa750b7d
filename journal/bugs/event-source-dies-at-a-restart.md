# F1088: event source dies at a restart

**Found by** an independent, model-run test of outside services, formats and devices.

**How it showed.** A page follows /v1/events with the browser's EventSource. The nodes restart, and this one is up before the
others. It answers the reconnection with 503, after which the standard has a browser give up for good. So the
page gets no more blocks, and the manual does not say so. With --control this node starts last, so it is ready
at once.

**Cause.** The route answers 503 while the node is not ready, and a browser does not try again after that.

**Fix.** A request with `Last-Event-ID` gets, in place of 503 or 429, a stream that ends at once and names a pause. The browser then comes again. A first connection still gets the error, which its page can see.

**Test.** [`console/event_source_dies_at_a_restart`](../../tests/regression/cases/console/event_source_dies_at_a_restart.py).
