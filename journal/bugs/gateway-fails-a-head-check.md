# F3270: a gateway fails a HEAD check

**Found by** a model-run test of 0.6.0.

**How it showed.** `HEAD /v1/health` got 404.

**Cause.** The table was searched for that method.

**Fix.** HEAD is served wherever GET is.

**Test.** `tests/regression/run F3270`.
