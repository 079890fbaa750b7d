# F3236: a lossless restart ends a meeting whose trustees are still joining

**Found by** a model-run test of 0.6.0.

**How it showed.** One of three trustees had joined when the chain was restarted with no loss. The meeting never got a key, and the others were told that the first one's message was false.

**Cause.** A meeting's timeline was found only from all its commitments, and was the present one until then.

**Fix.** It is the earliest timeline for which any commitment holds.

**Test.** [`losses/lossless_restart_ends_a_meeting`](../../tests/regression/cases/losses/lossless_restart_ends_a_meeting.py).
