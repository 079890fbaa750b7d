# F771: a new unit price stopped every node that kept histories

**Found by** the promise check, in each of its first three runs that changed the price under load. No release had it.

**How it showed.** Seconds after `unit_price` rose, all seven nodes stopped with status 70 and "subtract with overflow". A fall of the price would instead have put too much into the fee account's history.

**Cause.** A call pays for its size when a block first holds it, and for the rest when it ends. The index worked out that first part again at the price of the block in which the call ended.

**Fix.** It takes the price of the block that first held the call. The promise check now also adds up the fee account's history.
