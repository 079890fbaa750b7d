# F3277: the nginx file refuses IPv6

**Found by** a model-run test of 0.6.0.

**How it showed.** A member who came by IPv6 found nothing listening.

**Cause.** The file had no such `listen` lines.

**Fix.** It has them.

**Test.** `tests/regression/run F3277`.
