# F552, F553: reaching a node on ordinary networks

An independent, model-run test set nodes and commands on networks as offices and hosts really have them. Three failed with no word of the cause. A fourth was found by reading the client.

## A path that loses full-size packets (F553)

A tunnel with a wrong MTU, behind a firewall that drops ICMP, loses every full-size packet and no small one. Handshakes and votes are small, so the node looked healthy. Its link died of silence 8 s after each batch, was made again, and died again. An import through that node did not land in 45 s.

A dial of a peer that was linked before now sends 9,000 bytes and expects them back. If they do not come, it dials again with `TCP_MAXSEG` at 1,200, which both ends obey, and logs the cause. The case, set-up included, then ended in 14 s through a producer and 25 s through a follower, once each.

| Option, only reasoned | Why not |
| --- | --- |
| Small packets always | a fifth more packets on every sound link, and far more where frames are large |
| Small packets after any link has gone silent | a pause or a partition would do it too, and the log would blame the MTU |
| Probe at every dial | one more round trip for each of the links of a starting mesh, where a far peer has little time to spare |
| Report the node as unhealthy, so that clients leave | the node itself sees only a link that closes. It would also stay useless |
| `tcp_mtu_probing` | it is a setting of the host, and off by default |

A client cannot set the size of its packets through its HTTP library. When a large request times out at a node that answers small ones, the error now names this cause beside a slow link. That message has no test.

## An office's proxy (F552)

The Rust client had turned proxies off. It now follows the usual variables. curl sends even 127.0.0.1 through the proxy, and Go's client does not. We follow Go, since a variable that is set for the web must not break a devnet. The error says which way the request went.

## Advertising 0.0.0.0 (F552)

`init`, `genesis assemble` and `genesis join` refuse it, and port 0. A node whose settings already have it logs an error and runs on, since its network works as long as one end of each pair can be dialled. `assemble` also warns when one card is on loopback and another is not.

## Name lookups

The client gave a connection 5 s, its lookup included, and the system gives a dead first name server the same 5 s. So every try would have failed just before its answer came. That was read from the code, and not shown on a real resolver. A lookup now outlives the try that began it, the last good answer outlasts a name server's failure, and the error names the lookup. Nodes already gave theirs 20 s.
