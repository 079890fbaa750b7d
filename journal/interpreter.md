# The interpreter: an exact tier and a fused one

## The problem

A step must end at the same instruction on every node, for any fuel, and the state there must not
depend on how the interpreter is built, or every speed-up would be a fork. Speed wants the
opposite: merged instructions, values that never reach the stack, and fuel paid in bulk. The aim
was 2.5 times wasmi's time in safe Rust. An earlier trial interpreter that could freeze anywhere
ran 0.6 to 0.8 billion instructions a second, against wasmi's 2.1 to 3.2.

Times below are from a 32-core AMD EPYC (Zen 5) that was busy with other builds. Absolute times
moved by half between runs, and ratios from alternating runs by about a tenth.

## The design

There are two interpreters over one list of *sites*, a site being a priced instruction with its
offset and stack height. The exact one runs a site at a time and is the definition. The fused one
is an accelerator that may be entered and left only where all values are in their stack slots. It
never decides where a step ends: when its next run of code does not fit, the exact one takes over.

That also gives the test oracle for nothing. A call frozen after every instruction runs almost
wholly in the exact tier and an uncut one almost wholly in the fused tier, so "cuts change nothing"
compares the two.

**Fuel by trace.** Paying by basic block needs a fuel op at every label and after every conditional
branch. Instead, entering code pays for everything up to the next unconditional transfer, and a
taken branch adds one precomputed difference. Falling through costs nothing, and there is no fuel
op. A trap gives back the part not reached. Traces are split at 256 fuel, or a hot loop before a
long straight tail could keep a whole step in the exact tier.

**Ops call the next op.** Each is a small function, specialised by constants for where its operands
are. Stable Rust does not promise tail calls. wasmi 2.0.6 turns its own on only in optimised builds
(its `build.rs`). Here ops return to a loop every 1,024 fuel, so the native stack is bounded either
way: built without optimisation, a run of the cheapest ops fits a 1 MiB thread.

**No bounds checks on slots.** A frame is seen as an array of 65,536 cells and a slot is a `u16`.
That needs a 640 KiB stack, too much to zero for each call, so each thread keeps one and a step
copies the live values in and out.

**Memory is a table of pages**, not a flat buffer. A load costs one more dependent read. In return
a start or a thaw touches no page: a short call takes 0.7 µs, and thawing, running 100 fuel and
freezing a call with 393 saved pages takes 1.3 µs.

## What each part gave

Time over metered wasmi's, geometric mean of the five tuning kernels, two runs each:

| Variant | Ratio |
| --- | --- |
| exact tier alone | 7.60, 7.63 |
| fused, every operand read from its slot | 1.16, 1.16 |
| fused, last result passed in a register (kept) | 1.08, 1.10 |
| the same, returning every 65,536 fuel instead of 1,024 | 1.06, 1.04 |

The last row would give 3% and lose the bound on the native stack. Eight other kernels were first
timed after the design was finished, and gave 1.04 to 1.06. A `match` loop over the fused ops was
not built, since the first form met the aim.

## Wrong guesses

- **"It is faster than wasmi."** The first run said 0.78. The workspace's release profile has
  overflow checks and thin LTO. Without the checks and with full LTO wasmi ran up to twice as fast,
  and this interpreter about the same. Comparisons now use that profile.
- **"Touching a fresh page is cheap."** Growing to 2 MiB and writing to each page took 22.7 ns a
  fuel under glibc's allocator and 1.3 under mimalloc, which the node uses. Another embedder should too.
- **"Validation is linear."** Two bytes of `call` can name 1,000 values, and one byte of a branch
  table can. Loading now counts those values before the validator sees them, and refuses more than 8
  for each byte of the module. Eight awkward shapes then load at 14 to 96 ns a byte.
- **"The validator refuses all floats."** With floats off, wasmparser 0.264 accepts
  `i32.trunc_f32_s` in dead code. Translation knows no such instruction, so it was refused anyway,
  but under the wrong name.
- **"wasm-smith is enough."** Fourteen bugs were planted. Two got past wasm-smith, the spec suite and
  the compiled programs: a stale copy of a local, and a wrongly negated 64-bit comparison. Only the
  generator written against fusing caught them. A third, a thaw that did not count its values, got
  past everything, because the mutation test asks only for no panic. Each check in thawing now has a case.

A run of 8,000 seeds for each generator (40,000 calls, 68 million thaws) found no difference
between cuts, or from wasmi in the 25,000 calls that ended within the fuel and stack allowed.

## Where time per fuel is uneven

The aim was no operation above 3 times the median, which is 0.5 to 0.7 ns a fuel. **It is missed, by up to 13 times.** Eleven of the 52 rows of the
`prices` example miss it, and they are of three kinds:

| Operation | ns a fuel | Why |
| --- | --- | --- |
| nine kinds of long code in a random order | 3.7 to 8.4 | the processor mispredicts the jump to most ops |
| a chain of loads over 2 MiB | 5 to 7; once 66 | each waits on the cache, which other work shares |
| a chain of `popcnt` | 3.6 to 4.4 | baseline x86-64 has no such instruction |

The machine has no counters for branches, so the profile is by length. The same random unary instructions take 1.0 ns a fuel in a loop of 100 or of 1,000,
4.6 in one of 3,000, and 6.5 and 6.9 in ones of 10,000 and 100,000. Nothing differs but whether the processor can learn their order. A missed jump
takes about 8 ns and a plain instruction costs 1, so the aim needs at most one miss in about five instructions, whatever their order.

| Design | Result | |
| --- | --- | --- |
| Two words and a mask for an access across pages, with no branch on its width or place | a load from 2.2 to 1.2, a store from 2.6 to 1.4 | kept |
| Folding any run of unary instructions into three ops: a change of width, a count, and a table of 65 results | the known worst row and the `popcnt` chain fell to under the median. A shape written afterwards, of `global.get` and `memory.size` among binary instructions, took 8.1 | not kept: it cures the benchmark, and leaves the worst case where it was |
| No jump at all: work out all 24 possible results, and pick one by index | even, at 6.1 to 8.0 ns an instruction, where jumping takes 1.1 to 1.7 in a short loop and 9.5 to 11 in a long one | not kept: it meets the ratio by making all code as slow as the worst |
| Higher prices for loads, `popcnt` and branches | not built | the worst rows use plain instructions alone, and every honest fee would rise |

The second and third are in `experiments/even-dispatch`. The guess was that one-byte instructions were the problem. Of nine more shapes, eight were
within a factor of about two of them. So the ratio stays, and what it threatened is bounded another way: a block counts every instruction at 9 ns a fuel in its [effort](effort.md).

A call pays for its code at one fuel for 8 bytes, far less than the 20 ns a byte that loading it
takes. So the ledger caches loaded modules, which can hold 65 times their size, and counts their loading as effort too.
