# Where a new contract project gets the SDK

`contract new` must give a project that builds and tests from any installed binary. None of our
crates is on a registry, and a binary from `cargo install` has no checkout beside it. The project
needs the SDK to build, and the ledger and interpreter to test.

| Option | Why not |
| --- | --- |
| Name the crates by version | It cannot build until they are published, nor from a fork or an unreleased commit. |
| Name a git URL or the checkout's path, fixed when the binary is built | A binary built from packages has neither, and a path dies with the checkout. |
| Unpack into a cache in the home folder | The project would build on one machine only. |
| Copy only the SDK, and let tests drive `marrowgate` as a child process | Tests would compile in seconds. But they would need the binary on `PATH`, their fees would change with whichever release is installed, and every sandbox function would need a twin in a protocol. |
| **Copy the SDK and the ledger into the project** | Chosen. |

These were weighed on paper, and only the last was built. The copy is 127 files and 0.7 MB. Its price
is the first `cargo test`, which compiles the ledger with optimisation: 94 s, and about 7 CPU minutes
for the whole guide, on 32 shared cores at a load of 125. After a change to the contract and its
tests, `cargo test` took 3 s. If the crates are ever published, only two lines of the template change.
`contract new --git URL` changes those two lines, for an author who has a repository to name: the project then has 6 files in place of 315.

## A quicker first test

The first `cargo test` compiled 185 crates. Many came with the library that checks signatures eight at a time, which a contract's tests never need.
Each row is one run of the template and a further test that pays 100,000 friends, on 4 cores, side by side.

| Option | The first `cargo test`: s; processor s | A later one, s |
| --- | --- | --- |
| As it was | 161; 552 | 2.5 |
| **That library is behind the feature `lanes`, which a node turns on** | **131; 443** | **2.4** |
| The same, and only the interpreter is fully optimised | 113; 378 | 3.5 |

The last was rejected, because an author builds once and tests many times. Optimising only four crates was worse still: a later run took four times the processor time.
What remains is the ledger, `wasmparser` and the C library that checks passkeys. Only tests that drive an installed binary would avoid those.

## Getting the sources into the binary

A package may hold only files under its own folder. Copies would go stale, and a build script has no
sibling crates to read when it is built from a package. So `crates/cli/kit` is a tree of symbolic
links, which `cargo package` follows. Cargo leaves out any folder that holds a `Cargo.toml`, so the
manifests are linked under another name.

Nothing is rewritten. The copy includes our root manifest, which makes `.marrowgate` a workspace of
its own, so the crates' inherited versions resolve as they do here. Our lock file seeds the
project's, so it starts on the dependencies that we tested. `.ci/install` tries both ways of
installing, because a link that packaging dropped would show nowhere else.

## Names on the stack

A failure lists functions by the module's name section, and every call pays for the module's size.
`contract build` demangles the names, drops their hashes, and removes every other custom section but
the interface. The template with one more method is 21,530 bytes so, against 19,050 stripped: at 8
bytes a fuel, the names cost 0.6 units a call, so they stay by default. The linker's default stack
matters far more: the same short call cost 42 units with it and 10 with a stack of 32 KiB, which is
why the build sets that itself and does not trust a config file to be there.

A receipt holds only as much stack as the call paid for, and a panic puts six frames of machinery on
top. We expected those to crowd out the author's frames in a short call. In an 18-unit call they did not.
