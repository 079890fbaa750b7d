# F3268: a full gateway leaves newcomers hanging

**Found by** a model-run test of 0.6.0.

**How it showed.** With every connection taken, a member and a health check heard nothing.

**Cause.** The gateway stopped accepting, and took a place from nobody.

**Fix.** Once seven in eight are taken, each reply closes its connection. With none left, a newcomer's is closed at once. The log says so.

**Test.** `tests/regression/run F3268`.
