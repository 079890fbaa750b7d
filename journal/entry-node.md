# The entry node at the peak

[The last runs on separate machines](wait-on-machines.md#the-final-code) missed the required waits. This entry finds two causes. **Neither is mended yet, and the required figures still do not hold.**

## The questions

Only separate machines show what a packet and a wake-up cost.

1. Where does the entry node's processor time go at the peak, and was the miss due to `devnet` making every node an archive?
2. Why do 19 silent producers cost seconds?
3. What does each change that this suggests gain by itself, with old and new on one set of machines? This is still open.
4. Do the required figures then hold through a slow machine as well as a fast one?

## The runs

These are `06194a8f` in the fast profile, by [the same method](wait-on-machines.md#the-method), but with `archive = false`, which is a producer's default outside a devnet. Each is one run of 65 s that includes the peak, so its p99 is higher than that of five minutes.
The machines had AVX-512. In the first run the host took 1.6 of the load machine's 6 cores. No run had a violation.

| ms | The bench: p50; p99; worst 10 s | Real clients: p50; p99 | Refusals | The payout |
| --- | --- | --- | --- | --- |
| a leader killed | 548; 6,643; 8,296 | 511; 3,450 | 104,638 | 3.2 s |
| 19 silent, through another node | 743; 3,457; 4,088 | 668; 3,543 | 3,055 | 6.0 s |

So the guess that archives caused the miss was wrong.

## The entry node is full

Its slowest 1% of senders spent 7.1 s on admission, and 146 ms on consensus. It had no idle time for 16 s. In that time the node got 0.9 cores, the host took 0.3, and the tunnel that carries the packets took most of the rest, with the kernel.

A profile of 6 s at the peak, in a third run, is flat. No function of the node has over 1.3%.

| Work | Share of the machine |
| --- | --- |
| the tunnel, and the kernel's workers for its device | 30% |
| running blocks | 18% |
| requests, with their upkeep and monitoring | 17% |
| checkpoints and pruning, in spite of their low priority | 7% |
| clients' signatures | 6% |
| votes | 5% |
| the replica's thread | 5% |
| the inbox | 3% |

| Connections | Packets out a second, and those with data | Packets in, and those with data |
| --- | --- | --- |
| clients | 6,345; 2,921 | 6,189; 3,428 |
| pieces of batches | 1,959; 1,933 | 1,385; 34 |
| votes | 1,299; 565 | 1,426; 1,068 |

Two thirds of the packets are the clients', and half of those are bare acknowledgements. A lone request costs about four packets. Gathering the bench's requests in its one client would remove most of them, but would do nothing for members who each have their own.

At the peak, over half of the transactions offered are calls to a locked contract, which will wait anyway. Letting those give way is the first thing to try.

## With 19 silent, most blocks are not final by themselves

The earlier guess was one slow voter. But the traces show that at the peak only 6 to 9 of every 16 blocks got their own final certificate, against 13 to 17 before it. The blocks themselves came on time.

A producer that prepares the next block forfeits its finalize vote on this one. At the peak the last of the 41 confirm votes comes about 300 ms into the slot, which is when the next proposal does.
Where no voter can be spared, one forfeit is enough. The block then waits for a later one, and the leaders pause for finality only once it lags by four blocks.

In the consensus tests' virtual time, 21 of 30 producers with trips of 20 to 120 ms and three slow ones made 92 blocks in 30 s, of which 25 were final by themselves.
In a trial, each put off its prepare vote for up to 350 ms after its confirm vote, while a final quorum could still finalize the parent. They then made 99 blocks, of which 79 were.
That changes only when a vote is cast. It is not in the product, since the model checks and the fault scenarios have not been run on it.
