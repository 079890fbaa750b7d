# F3266: an EventSource without an id gives up

**Found by** a model-run test of 0.6.0.

**How it showed.** A page that had seen no final block got 503 when it reconnected, and closed for good.

**Cause.** Only `Last-Event-ID` told the node that a browser was asking.

**Fix.** So do the two headers that every `EventSource` sends.

**Test.** `tests/regression/run F3266`.
