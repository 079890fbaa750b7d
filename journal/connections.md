# An API that bends

Figures are from one follower on two cores of a quiet AMD EPYC, three runs of 20 s each, alternating
with the released version, unless they say otherwise.

## Past the limit on connections

16,000 wallets against a limit of 4,096 got 8,800 to 9,000 transfers a second through, of 30,000. Each
newcomer closed the oldest connection, which was as busy as any, so 70% of requests met a closed socket.

| Option | Verdict |
| --- | --- |
| Refuse the newcomer | The rate holds, but the operator's scrape is a newcomer too. |
| Stop accepting | The same, with no message. |
| Only raise the limit | It moves the cliff, and a node with 1,024 files dies before it. |
| **Serve the newcomer one request, and close only what has been idle for 5 s** | Chosen, with a default of 20,000 and every bound cut to fit the files. |

All 30,000 a second are now accepted. That run stays within the new limit. With a limit of 1,000, and 4,000
connections offering 8,000 a second, 5,270 got through against 3,300, and the metrics answered 10 scrapes of 10
against 1. That is one pair on a machine under a load of 85, with a sender that ignores `Connection: close`
and so loses a request after each visit. The price is memory: 2.2 GB if every connection fills its buffers, against 450 MB.

## One transaction a request

| Change | Gain |
| --- | --- |
| Check and hand over in groups | The replica's thread fell from 11.4 to 2.6 µs a transfer, the inbox from 19.3 to 10.1, signatures from 18.7 to 12.4, and the whole from 148 to 115. One pair, side by side, at 8,000 a second on a machine under a load of 120, which doubles every figure. |
| Send submissions past the router and its two layers | 1.26 to 1.44 cores at 20,000 a second, against 1.36 to 1.58 through it. Better in two pairs of three. |
| Poll the signals to close only when they fire, through a set of futures | A loss: 1.9% of the API's samples, against 1.1% for polling them each time. Taken out. |

Together they leave 63 to 72 µs a transfer, against 65 to 85 in the released version, so they paid for
the new headers, checks and layers and little more. That is far from the 13 µs of a transfer that comes in
a list. The profile is flat. The API's threads take two thirds of the node's time, and 37% of theirs is the kernel's.
The largest symbol of ours is the allocator, at 4%, and decoding the JSON's hexadecimal and addresses is about 3%. We expected
JSON to matter, and it hardly does. The guess now is cache misses, since thousands of connections each own
buffers and a task. Not tried: a loop of our own for this one route, with one buffer and no task for each connection.

Groups also removed a cliff: 4,096 places for submissions last 140 ms at 30,000 a second, and a full
one closed the door for a second.

## Thousands of streams

4,000 streams of every outcome each read the block and encoded it. They got 180 MB/s of the 807 that they
wanted, and a bystander's p99 was 20 s. Now a block's text is made once, and streams take turns so that the
queue of tasks stays short. All 807 MB/s go out on one core, and the bystander's p99 is 3.2 to 3.6 s. What is left is
its place among the 4,000, since it reads whole blocks too. A wallet should name its addresses.

Those runs also showed that turns hurt when the crowd is requests: beside 30,000 a second, the bystander's p99
was 4.1 to 9.6 s. Each of its 240 events a block waited behind all the requests, once for a thread and once for
its turn. So 32 events are now made on one trip, up to 32 streams take no turns, and 8 go at a time.
In two pairs, side by side on a machine under a load of 60 to 80, the bystander's p99 fell from 14.9 to 8.8 s and from
13.5 to 6.0 s.

## The bystander beside 16,000 connections

On a quiet machine its p99 was then 3.2 to 4.8 s, against the release's 3.3 to 4.0, three runs each in turn. The comparison was unequal. The release accepted 8,900 of the 30,000 offered and had time to spare,
and this node accepts all, on 1.8 of its 2 cores. Offered the same 9,000, it gave a p99 of 2.1 s.

What was left is that streams, the index and the gathering of submissions were tasks in one queue with the crowd's thousands. They now have threads of their own.
Three more pairs, on a machine under a load of 14 to 46, gave 3.3, 5.1 and 2.2 s with 23,000 to 30,000 accepted, against 5.0, 2.9 and 4.1 s with 3,400 to 10,500. That is too noisy to show a gain.

## Other origins

A page on another site could not call a node at all: its preflight got 404. Allowing every origin by default was the other option. A node has no
passwords and listens on loopback to stay private, and that would let any page in its operator's browser read it. So the operator names the origins.
