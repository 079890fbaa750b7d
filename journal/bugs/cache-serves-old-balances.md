# F1086: a cache serves old balances

**Found by** an independent, model-run test of the product beside outside software.

**How it showed.** Behind a caching proxy with its defaults, `balance` gave an old figure with no mark, and a dead node stayed healthy.

**Cause.** The API's replies said nothing of caching, and HTTP lets a proxy keep those.

**Fix.** The one function that completes every reply adds `Cache-Control: no-store`, unless the reply has `no-cache` already.

**Test.** `tests/regression/run F1086`.

**Cost.** 25 bytes on each reply. A proxy no longer keeps old blocks either.
