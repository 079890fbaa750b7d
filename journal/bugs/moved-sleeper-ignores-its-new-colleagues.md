# F2463: moved sleeper ignores its new colleagues

**Found by** an independent, model-run test of jumps to a later state.

**How it showed.** A producer that was once moved with --trust-disk never rejoins, if its colleagues were replaced meanwhile.

Three stopped homes are moved, and started once with --trust-disk. No block is lost. One is then off while the
other two are replaced. Its operator lists both newcomers in `peers.seeds`, by host name, while they advertise
their IP addresses. It links to both, believes neither, and does not say why. With --control the homes were
never moved. With --exact the seeds are spelled as advertised, and with --unlisted they stay as they were.
With --paused they are exact, but the producer was only paused, and has not read them. One newcomer then
fails, so the chain stands still although a majority is linked.

**Cause.** replica/succession.rs `believes`: `is_known` compares the newcomer's advertised text with `config.seeds` as strings, so a seed by host name, a relay or an older list fails. `gone-back` is also written by a lossless move. Nothing logs the disbelief; the log advises --trust-disk. The fix of F2349 caused it. With --paused (seeds edited as the manual says, but not reread) the chain halts with a majority linked.

**Fix.** Ended by [timelines](../timelines.md). A timeline has one history, so the doubts that a start with `--trust-disk` left behind are gone.

**Test.** [`recovery/moved_sleeper_ignores_its_new_colleagues`](../../tests/regression/cases/recovery/moved_sleeper_ignores_its_new_colleagues.py).
