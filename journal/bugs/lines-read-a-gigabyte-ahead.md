# F1077: releasing lines reads a gigabyte ahead

**Found by** an independent, model-run test of the engine.

**How it showed.** Eight lines each held 2,048 tiny calls and then 2,048 with 64 KiB of input. When their locks lifted, a producer with 1 GiB ran out of memory, and again at each start.

**Cause.** A lane read as many calls ahead as it had given, with their whole inputs. By the same mistake, a call that moved to another lane wrote a new copy of its input.

**Fix.** A long input stays behind its link until its call runs, and a call that moves takes the link along. Reading ahead also ends at 128 bytes a call of the inputs that lie in their rows, which under rules 1 and 2 are all. No root or receipt changes.

**Test.** `heap::a_line_reads_no_long_input_before_its_turn` and `heap::a_call_that_moves_to_another_lane_does_not_copy_its_input` in the ledger, and `tests/regression/run F1077`. With `--after-0.4.0`, that release dies first, the new binary takes over its home in the same memory, and 0.4.0 with no limit then runs every block again and must get the same roots and receipts.

**Cost.** A line whose inputs have 128 to 1,024 bytes seeks in its tree more often.
