# F1065: an unset name skips all events

**Found by** an independent, model-run test of the connectors.

**How it showed.** `contract.events({ name })` with no name gave an empty page, whose cursor lay past every event.

**Cause.** The TypeScript client wrote each parameter into the URL as it stood, so it asked for the name `undefined`.

**Fix.** The one place that writes a URL leaves out parameters with no value, and escapes the others.

**Test.** `tests/regression/run F1065`.
