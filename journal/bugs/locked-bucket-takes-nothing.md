# F1091: a bucket with Object Lock takes nothing

**Found by** an independent, model-run test against outside systems.

**How it showed.** Every put was refused for want of a checksum.

**Cause.** None was sent.

**Fix.** A refused put is tried at once the other way, with or without a checksum, and the way that worked is kept. Always sending one might break services that work today. My first fix changed ways at the next put, and failed, since the first put's failure opens the place anew.

**Test.** `tests/regression/run backup/locked_bucket_takes_nothing`, which shows the bug on 0.4.0.

**Cost, and what is left.** A failing put is sent twice. This was tried only against a mock.
