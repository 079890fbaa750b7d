# F2830: no vote by command goes through a gateway under rules 5

**Found by** an independent, model-run test of the gateway, before its release.

**How it showed.** `treasury ballot vote` said that the request was malformed.

**Cause.** The command asks whether a ballot is secret, and an older contract has no such view. The gateway reported the missing method otherwise than a node does.

**Fix.** It answers as a node does.

**Test.** None of its own. It was checked by hand against a node of 0.5.0.
