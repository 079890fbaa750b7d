# F388: `contract build` misses a module below a file that is named twice

**Found by** an independent, model-run test of the changes to the treasury and its commands.

**How it shows.** A file that `#[path]` names twice has a plain `mod`, and its own folder has a file of that name too. The contract builds, and a debt reads as a deposit. A `#[path]` on a module in braces, and one in a linked file, also build.

**Cause.** The search looks first in the folder with the file's name, and for a file that was named by its path the compiler looks beside it.

**Why it is open.** This is the fourth hole in following the compiler's rules by hand (F99, F310, F368). It needs the compiler's own count, which only an unstable option gives, and there was no time for another way.

**Test.** `tests/regression/run F388`.

**Since then** the check reads [records after linking](../collection-records.md), and follows no rules of the compiler by hand. That ends this bug.
