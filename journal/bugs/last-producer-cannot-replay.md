# F1024: a lone producer that had replaced its key could not mend its state

**Found by** an independent, model-run test of backups.

**How it showed.** After damage to its state it stayed at the block of the change, though its disk held every block.

**Cause.** The replay read old segments only while the state that it had reached had one producer.

**Fix.** It also reads them if the log's last final certificate has one vote, which shows that the chain has one producer now.

**Test.** The case `backup/last_producer_cannot_replay`, which fails on 0.4.0.
