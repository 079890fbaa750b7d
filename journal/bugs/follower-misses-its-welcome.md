# F671: a follower that has missed its welcome is never ready again

**Found by** simulator seed 2441, once other changes had moved its schedule.

**How it showed.** A follower had every final block, and said "connecting" for good.

**Cause.** It left its upstream, staying a spare, and at once asked to be fed again. It took the answer to the first request for a refusal of the second, and so passed over the grant and the welcome that came next. Its third request was granted too, but the upstream already fed it and sent no welcome. A later state sync withdrew its readiness, which needs a welcome to return.

**Fix.** Every request that is granted gets a welcome. The limit on requests in a heartbeat already bounds what that costs. Numbering the requests would also stop the mistaken refusal, but changes the wire for a delay of a few milliseconds.

**Test.** `a_follower_that_asks_again_for_the_place_that_it_has_is_welcomed_again`.
