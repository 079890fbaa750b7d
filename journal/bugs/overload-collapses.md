# F20: near its capacity the network falls to half its rate

**Found by** the project's own measurements among 60 machines: [rate-among-sixty.md](../rate-among-sixty.md).

**How it showed.** With a payout and senders who retry, rounds failed after 140 to 200 s, and the rate stayed at half while the load lasted.

**Cause.** Not shown. Three ways to lose rounds under load are mended: [a leader names unchecked batches](leader-names-unchecked-batches.md), [votes are repeated and checked again](../overload.md#repeated-votes-f554), and [every copy of a batch is checked](../overload.md#copies-of-a-batch-f559). The last two feed themselves, as this did.

**Attempts to reproduce it,** on one busy machine, with a payout, a killed leader and senders who retry. No balance was wrong in any.

| Producers | For | Offered a second | Final a second | Seen |
| --- | --- | --- | --- | --- |
| 4, on a core each, with their homes in memory | 10 minutes | 65,000 | 56,400 | a block in every slot to the end, and no gap over 3.7 s. The excess was refused as `busy` |
| 12, on three cores | 4 minutes | 16,000 | 15,600 | a block's execution rose from 0.5 to 1 s |

**Open.** It needs 60 machines to say that it is gone, so there is no test that shows it.
