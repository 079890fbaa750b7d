# An upgrade accounts for every collection, and a method is closed until it is opened

## The problem

Two upgrades went through unasked, and each made a debt of 900 read as 1 (F2480, F2481).

- A contract on version 1 went straight to version 3, whose migration only set a fee. The command saw that a type had changed, but any new migration satisfied it.
- Two collections of one type swapped their prefixes. The command compared only fingerprints of prefix and type, and both were still there.

Both come from one guess: that a migration, or an equal list of types, means that the author has thought of the data.

## The choice

A module now lists each collection with its name, and each migration lists the old collections that it reads. The command goes through the present module's collections one by one.

| Option | Why not, or why |
| --- | --- |
| Store a version number, and demand that upgrades go in order | It ends the skipped migration, and not the swap. Authors would have to keep the number. |
| Count any `ForeignValue` of the old type in the module | Version 3 often keeps version 2's declarations after dropping its migration. |
| `#[migrate(converts = …)]` | Exact, but every migration that follows the released manual would be refused. |
| Trace the simulated migration's reads | Exact, but it needs a new answer from nodes, and an empty map is never read. |
| **The macro follows the names in the migration, through the functions of its file** | Chosen. A miss only makes the command ask. |

`--no-migration` used to silence the check, and scripts give it for an unrelated reason: a migration that has run before. So it no longer does, and `--accept` names one collection.

## A wrong guess

The first plan read every module that the contract had ever had, to find a prefix that version 1 filled and version 4 uses again. But a module of 0.5.0 gives only fingerprints, from which no prefix can be had.
Every contract that had once changed a type would have been questioned at each new collection, for good. The storage knows better: a prefix that the present module does not declare cannot be written to, so one read settles it.

## What stays open

The check is the command's and the devkit's. The chain does not make it, since it guards only the author. A migration that reads the old collection and converts it wrongly passes.
The first upgrade away from a module of 0.5.0 cannot see a swap, because that module has no names.

## Closed methods

A call through another contract passes the calls that wait for its callee (F1721). Making it wait caused seven bugs, as [blocked-calls](blocked-calls.md) tells.
The manual used to advise a check of `is_contract` in any method that ends something at a deadline. That check is now the default in a callable contract, at the price of one read, and `#[call(open)]` removes it.
A callable contract with no open method does not compile, so that a rebuilt token cannot shut out its users' contracts unnoticed.
