# The ledger in layers, and a version as a table

[versions.md](versions.md) has why a migration runs inside a block. This is about where a version's differences live.

## The problem

A fourth version of the rules was needed, and four kinds of work were about to change it at once: accounts, changes of producers, the count of effort, and larger memory.
Three things stood in the way.

- `Rules::CURRENT` also meant 3. The block decoder accepted `SECOND | CURRENT`, and the table of rules 3 named itself `CURRENT`. Raising the constant would have made every stored block of rules 3 undecodable.
- One `Rulebook` held both numbers and functions. The state's tables needed its flags, and its functions needed the whole engine, so 26 files imported each other in a circle.
- Today's scheduler lay in `rules2/`, under a comment that nothing there may change. Prices, limits and WebAssembly features were constants, which no version owned.

## Options

| Option | Outcome |
| --- | --- |
| A copy of the engine for each version | Not built. Released code could never be broken, but each version would add about 2,500 lines, and a call that is frozen under one version and lands under the next needs both at once. |
| `if rules >= FOURTH` wherever a result changes | Not built. It is the least code, but no one place would say what a version is. |
| A trait with one implementation for each version | Not built. Most differences are a number, and the state's tables would depend on the trait and so on the engine again. |
| **A table of data at the bottom, and a table of functions at the top** | Chosen. |

`Rulebook` is only data, so the lowest layers can read it. `Procedures` is declared in the engine, which fills in its own functions. Earlier versions replace single entries, from a layer above.
So the engine calls old code without importing it. Rules 2 turned out to differ from the engine by one function, the order of cancels, and two entries of the old table became flags.

A test reads the crate's imports, and fails if one points to a higher layer. It follows the root's re-exports, since `crate::State` hides which layer it comes from.

Actions are listed by the version that brought them, in a `match` with no default. So a new action does not compile until it names its version, and an old block that holds one still replays as its release ran it.

## A state passes through every version

Rules 3 took a state of rules 1 or 2 in one step, and their treasury module can convert both layouts. Doing the same again would make each new module carry every older layout for ever.
So from rules 3 on, a state passes through each version in turn, inside one block. A call that began under rules 1 and lands under rules 4 brings storage of the first layout.
The module of rules 3 converts that first, which is possible because a contract keeps every module that a migration has replaced.

## What went wrong

The migration emptied the tree of namesakes whenever the new rules had one. That was right while only one version did. From rules 3 to 4 it would have erased the balance of every account in that tree.
The test of look-alike addresses caught it, but only after its list of versions was replaced by `Rules::ALL`. With the old list, `FIRST`, `SECOND` and `CURRENT`, it passed, because no chain in it ever ran under rules 3.
A test that lists versions by hand stops covering the one that was just released.

## Modules are cached by version

A call is thawed with the module loaded for the version that it pinned, since a later version may translate or price the same code differently.
The features and imports that it is loaded with are today's. A call that waited under old rules may run code that a migration has put there since, and both lists only grow.
The cost is a second copy of a module in the cache, while calls of two versions are open on it.

## How it was checked

The three files of roots that the releases wrote for a crowded chain of 140 blocks are unchanged. When rules 4 began, they gave the same outcomes as rules 3 on that chain, and other roots only because the state names its version.
