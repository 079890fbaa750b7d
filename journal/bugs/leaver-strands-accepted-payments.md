# F3570: payments that a producer accepts as its seat is removed never reach a block

**Found by** a model-run test of the changes since 0.6.0. No release has it.

**How it showed.** A program went on paying through the leaver's node, which nobody had admitted as a follower. The last few payments were `accepted`, and stayed on its disk for good.

**Cause.** New homes had begun to admit only producers and listed keys. The others turned the leaver away as soon as its seat was gone, and it accepted until then.

**Fix.** The others admit a leaver for 10 s more, in which it forwards its pool as any follower does. That alone would only move the loss to the end of those seconds. So the leaver refuses transactions from when it learns of the change. It takes them again only while it is current and has a block from well after the grace, which shows that it is admitted. No message has changed.

**Cost.** A stolen key can read blocks for about 10 s after its removal. An admitted leaver refuses transactions for about 23 s, and later whenever it is not current. A leaver that is down or cut off throughout the grace hands on its pool only once some node admits it.

**Test.** [`recovery/leaver_strands_accepted_payments`](../../tests/regression/cases/recovery/leaver_strands_accepted_payments.py). The loss is a race, which the build before the fix showed in five runs of six.
