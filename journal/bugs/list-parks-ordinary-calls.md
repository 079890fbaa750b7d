# F3124: the upload of a large list parks ordinary calls

**It is open.** The calls ran later, so it costs time and nothing else.

**Found by** [the large day on four cores](../large-day-for-0.6.0.md#four-cores), with the node of `833a86a7`.

**How it showed.** A list of 12 million began its upload in the surge. Within 20 s about 17,000 calls were waiting, where none had been. The bench counted 204 ordinary calls that were parked, the first of them in block 1,046.
The p99 of those seconds rose from 2.8 to 14 s. It did not happen in the run whose upload came almost wholly after the surge. The cause was not traced.
