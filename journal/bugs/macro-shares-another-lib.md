# F368: another folder's `src/lib.rs` is taken for the project's root

**Found by** an independent, model-run test of the clients and the treasury.

**How it showed.** `contract build` accepted one file as two modules that a macro wrote, if its path ended in `src/lib.rs`. A debt read as a deposit. So it did with no macro, if a file of the same name lay in the including file's own folder of modules.

**Cause.** The fix of F310 knew the root by the end of its path. And a `path` outside braces was looked for in that folder first, where the compiler looks only beside the file.

**Fix.** Such a `path` is looked for where the compiler looks. Counting only the project's own root caused F385, whose fix replaced that part.

**Test.** Two rows of `compiled_collections_with_one_prefix_are_refused_and_named` in `crates/devkit/tests/mistakes.rs`, of which the first was seen to fail, and `tests/regression/run F368`.

**Cost, and what is left.** No cost. A macro that takes the word `path` itself as an argument, as in `#[$key = "book.rs"]`, still hides a module. Counting every such word would refuse sound projects that have a variable of that name.

**Since then** the check reads [records after linking](../collection-records.md), and follows no rules of the compiler by hand. That ends this bug.
