# F1273: mending one producer's state stopped the other

**Found by** an independent, model-run test of the fixes of starts and recovery.

**How it showed.** Two producers had different bad sectors. Serving the first one's sync stopped the second, and both then stayed at block 0.

**Cause.** Neither had a state to offer, and only a lone producer replayed its history.

**Fix.** Each of two producers replays its history too, as for [F1276](reads-stop-both-producers.md).

**Test.** The case `recovery/mending_stops_the_only_peer`, which fails on 0.4.0.

**Left.** A node that meets damage in its own work still stops. If that befalls every one of four or more producers, none has a state to offer, and the chain needs a `restore`.
