# F5: a read error was taken for damage

**Found by** the project's own records, and an independent, model-run test of edge cases.

**How it showed.** One passing read error at a start deleted an intact inbox, cut a state pack to its header, or saved an empty index that kept a lone producer stuck.

**Cause.** A page that gave EIO was read as zeros, so that ext4's lasting error after a failed write-back would not stop every start. Zeros are a torn tail, and torn tails are cut.

**Fix.** A failed read is tried once more, and is then an error of its own kind, `Unreadable`. A scan visits the records around the page and then fails, so a caller that knows nothing of it cannot cut the file.
A disk counts its failed reads, and nothing that was worked out while the count rose is saved.

| File | Now |
| --- | --- |
| blocks | its marks are used for this run and not saved. It leaves the window without being deleted |
| a state pack | it ends as it is, with no listing. Roots are dropped for this run only, and pruning leaves a pack with an unreadable live chunk |
| the vote record | it counts as none, and stays in place until a new record is saved |
| the inbox | what can be read is stored anew, and the file is set aside until a start can read it |
| a dictionary | a short reading is not cached |

A lone producer, or any with `--trust-disk`, does not start after a failed read of anything but its inbox. A checkpoint that could not be opened for any other I/O error was dropped too, and now stops the start.

**Dropped.** Renaming every unreadable file and starting again is one mechanism for all kinds. But a name must be free when the file comes back, and a vote record must never come back over a later one.
Holding the inbox's mark before the bad page keeps the file in place, but a lasting error would then keep every later file too.

**Tests.** `crates/sim/tests/cluster/unreadable.rs` fails reads of each kind of file, in three places, at a lone producer, at one of four and at all four. Also `read_errors_that_pass_cost_nothing_and_lasting_ones_a_sync`,
`a_file_that_cannot_all_be_read_gives_its_other_records_and_is_not_cut`, and `tests/regression/run F5`.

**Cost.** A lone producer with a bad sector in what a start reads stays down until the disk is mounted again or copied. It used to go on without those records. An unreadable header costs its whole file for that run.

**Left.** The receipt index, the index by account, `checkpoints` and the proofs of double votes are still replaced when they cannot be read. All but the last are made again. The random simulator draws no read errors.

**Since then.** The random simulator draws read errors from seed 1,000,000 on.

Each proof of a double vote now has a file of its own, which nothing replaces (`store/src/proofs.rs`). That needs no setting aside and no merging.
