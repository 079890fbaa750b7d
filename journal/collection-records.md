# Collections leave records, which are checked after linking

## The problem

Two collections with one prefix overwrite each other. The devkit found them by compiling a contract twice more, and reading each
collection's place in the source out of an unoptimised module. A file that is two modules gives two constants with the same bytes and the same place,
so the devkit also counted how often each file was included, by following `mod`, `#[path]` and `include!` itself. That imitation of the compiler
had four holes in turn (F99, F310, F368, F388), refused sound projects (F385), and made the SDK forbid a plain `cargo build`.

## The choice

Only a macro at the declaration is expanded once for each module, so only that can count. It leaves a record in a custom section, and the linker joins those.

| Option | Why not, or why |
| --- | --- |
| Every declaration in a macro | Sound and simplest, but every contract that follows the docs would stop compiling |
| Keep the two extra builds for bare constants in the crate's root | It keeps most of the old code, and plain `cargo build` stays forbidden for those contracts |
| Make `Map::new` fail in a special build, and read the constants' paths from the errors | The wording of errors is not stable, and an error in a library stops its users from compiling |
| `#[contract]` records the bare constants in and beside its module, `#[collection]` any other, and a tag exposes those with no record | Chosen. A contract of one file is written as before |

None of the other three was built. The tag is what makes the choice safe. `Map::new` gives a collection 64 bits that name its place and prefix, and every use passes them through
`black_box`, so they are in the linked module as a constant or as data. A tag that no record names is refused. If `#[contract]` cannot read its own file or
misses a constant there, the result is therefore a refusal, and never a missed collection.

## What it costs

- A collection outside the contract's file needs one more line, and a wrapper type takes its collections from constants of their own.
- A collection that is declared and never used now counts too.
- Each use of a collection with a tag costs a few instructions. `#[collection]` removes the tag. The repository's own modules are built with
  `--cfg marrowgate_checked`, which leaves out tags, records and the list of types, and a test checks another build of them.
- `black_box` promises only a best effort. The tests use an unrecorded collection in seven ways, in optimised builds, and one in an unoptimised build too.
- An unrecorded collection passes if its place has the same 24-bit hash as a recorded one with its prefix. A sound module is refused if its data holds the tag's four fixed bytes by chance, about once in 40,000 for 100 KB of random data.
- The chain does not check records, so a module from plain `cargo build` that a program deploys through a client library is unchecked.
- A project whose copy of the SDK is older leaves no records, and `contract build` asks for that copy to be replaced.

## A wrong guess

An empty section was to show that a module has no collection. The linker drops empty sections, so `#[contract]` leaves a record for the SDK's own prefix 0.

The repository's own contracts were first left without marks. The test that builds them without `marrowgate_checked` refused them.
Their `Approvals` made its map in a `const fn`, and now takes it from a constant of the contract's.

## An independent try at breaking it

A second model, which had written none of this, gave two collections one prefix in 17 layouts. Each went through `contract build`, and through `contract deploy` after a plain `cargo build` in both profiles.
All were refused each time, and a contract with distinct prefixes was deployed.

- A `Value` beside a `Map`, with the prefix written as a number, or as an enum's variant with a pair as the key.
- A constant inside a function, with and without the mark, and one in the contract's module that shadows one beside it.
- An associated constant, a generic one, an array of maps, a `static` through a type alias, an inline `const` block, and `Map::new` at run time.
- Two marked constants from one macro, a `const fn` that gives one marked and one unmarked, and a collection in a submodule that is only read.
- A library's collection with and without the mark, and with `strip` and no LTO.

A prefix is one byte, so none can be the start of another. Not tried: two versions of one library, and a deployment through a client library, which is known to be unchecked.
