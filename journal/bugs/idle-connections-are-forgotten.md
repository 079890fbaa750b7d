# F58: a firewall that forgets idle connections stopped the chain

**Found by** independent, model-run tests of situations from public reports.

**How it showed.** Behind Linux's connection tracking with a short time-out, the first transfers after a quiet spell stopped all blocks
for 940 s. One producer behind such a firewall dropped out, or never caught up after a pause.

**Cause.** A link is three connections or more, and only that of the votes carried heartbeats. The link looked alive, so nobody dialled
again until the kernel gave up.

**Fix.** Every 2 s a lane's writer sends a beat on each connection whose turn has not come meanwhile, and a reader that waits 8 s for a
byte ends the link. Only time spent waiting counts, so a receiver without room keeps its link. The 20 s bound on one message dropped
slow links too, and is kept only for peers that are held to a pace. TCP keep-alive was not tried: it says nothing of what lies behind a
proxy, and its companion `TCP_USER_TIMEOUT` also ends a connection whose receiver is only full.

**Tests.** `transport::tests::silence` puts a forgetful proxy before a widened link. With the beats and the time-out taken out, the quiet
link lost its frames and the dead one was never noticed. The three scripts that showed the bug pass.

**Cost.** One small packet in 2 s on each idle connection, and a new protocol version.

**Left.** A firewall that forgets within 4 s has links made again every few seconds.
