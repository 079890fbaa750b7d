# F3278: nginx logs accounts with IP addresses

**Found by** a model-run test of 0.6.0.

**How it showed.** While the gateway restarted, nginx's error log tied each open page's account to its address.

**Cause.** The shipped file turned off only the access log.

**Fix.** It logs only emergencies for that server.

**Test.** `tests/regression/run F3278`.

**Cost.** nginx no longer logs that the gateway is away.
