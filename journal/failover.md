# Leaving a node that has failed

A sender whose node was killed waited 30 s for an error, 60 s if it was paused, and for ever if it was
cut off. The target is 4.5 s to final. With 2 s slots and 0.3 s to finality, that leaves about 2 s to notice and move.

| How to notice | Verdict |
| --- | --- |
| A short time-out on each request | A simulation may take 20 s, and a cut-off node answers at once. |
| Send everything to two nodes | No delay at all, but it doubles the load on the links that are the bottleneck. |
| Silence on a stream with a beat | It needs a stream for a single read. A proxy may hold it back, and a balancer pins it to one node while requests go to others. |
| **Ask `/v1/health` five times a second, only while something is open** | Chosen for the Rust client. One task serves any number of requests, and a request that ends in 200 ms costs nothing. |

The others were weighed on paper. Streams still beat, to find a dead connection, and the TypeScript
client goes by those beats.

A cut-off node is found by its age, since it answers everything promptly. A sound node's age stays under
1 s, so 1.25 s is suspect, long before it is stale. A false alarm costs only a resend, and the client
moves only to a node that is better. It does not leave one that is merely full: every move resends all
that is open, which under overload would multiply the load.

| `scenarios/faults/failover.toml`: two kills, pauses and cuts | Longest wait | p99 of the worst 10 s |
| --- | --- | --- |
| through a producer | 3.01 s | 2.92 s |
| through a follower | 3.18 s | 3.08 s |

One run each, of 69,912 transfers, on one machine under a load of 50 to 80.

The bench used to route around a dead node at once, with knowledge that no sender has, and counted any
node's announcement for a sender whose own was down. Both flattered it. Now each entry node has a real
client and its own stream. Those go back to their node when it recovers, or a long run would end with
all its load on the survivors, and restarted nodes would never be tested again.

A client also bounds its requests under way. Without that, a producer that fell behind on separate machines
got 16,758 connections from one bench, which made it later still. That run was not repeated with the bound.

## Through nginx

A transfer took 27 s because nginx held the stream back until 4 kB had gathered. One header turns that
off. A wait also looks every 1.2 s whatever the stream does, so a proxy that ignores the header costs
that much and no more. Reading 50,000 balances was a request of 1.6 MB, and a node held the state only
after a request of that size, so behind the default 1 MiB no long list could be read.

The usual verifier refuses the certificate that `openssl req -x509` makes, since it is marked as an
authority, though curl accepts it. The client accepts it only if it is itself one of the trusted roots,
in date and for that name.
