# Every file comes with its counts

## The problem

[Control totals](sheet-control-totals.md) were needed only when the reader had a *doubt*. So the reader still decided when a fact was missing, and where it
saw no doubt, a slip loaded. On 0.5.0 these each loaded a wrong register with no word: an uncomputed 0, a shifted cell and a missing cell (F2380), a formula's
outdated result (F2660), and a last row `2027,25` among changes (F2661). `1003` typed as `1030` removed a member although both totals were right (F2662).

Files without totals had only guesses, and each patch moved the fault. For candidates, F2335 refused a count, F2394 was a district taken for one, its fix let two counts
stand (F2471), and undoing that refused sound lists (F2472). No rule can be right, since `Standing,2` and `Cy Park,2` have the same form.

## The options

| Option | Verdict |
| --- | --- |
| More doubts | The slips above leave the very bytes of a sound sheet, so every sheet would be in doubt |
| A preview with a confirmation code | Nobody reads 400,000 rows, and a script pipes the code straight back |
| Always require the counts, but keep the readings that they choose among | It refuses less: subtotals labelled "Total" would load. But it tried up to 16 readings, and more readings are more chances for a wrong one to match. It keeps the words for "total", which are also names |
| Let a row with the stated total end the list, and ignore what follows | A report's footer would load unaided. But joiners are often typed below a total that misses them, and that total is the likeliest source of stale counts. They would be dropped in silence |
| **Always require the counts, and read in one way** | Chosen |

## The choice

- Every row with an id and a figure is data, but for a last one that has the stated total. With and without it the counts differ, so at most one matches.
- The only other readings are those of the decimal mark, and exactly one must match.
- `--skip-rows` leaves out rows by their lines, before the header is looked for. So it also removes a title that reads like the header.
- `--leaving` counts removals, which the totals cannot see when another row joins.
- The old guesses that were worth keeping word the refusal, in `sheet/suspects.rs`. It advises `--skip-rows` only if the rest then match exactly.

Deleted: the words for "total", the check of a sheet's own totals, the four ways to read keyless rows, rejoining `1,200`, proving a mark from its column, knowing an export by
its prices, the search of other worksheets, the series of ids, the question about fewer shares, and the candidates' notes, counts and second headers.
What counts cannot see is still refused: look-alike and damaged ids, ids that may have moved, ditto marks and cut deductions.

## Wrong guesses

- I first skipped a last row of uncomputed formulas as a total if the others matched. A member who is linked from another worksheet is such a row too, so its id must have a result.
- A seeded model of reports with a lost row found that the total can stand in for a member who holds every share. `a;0` and `Sum;36` is a sound sheet, so that is a limit.

## Checks

A generator of ways to save a file was run on each reader against a real node, with the true counts. It found no misreading.

| Reader | Variants | The same result | Refused | Changed on purpose, with another result |
| --- | --- | --- | --- | --- |
| `import`, CSV and workbook | 121 | 98 | 19 | 4 |
| `import --changes` | 42 | 27 | 15 | 0 |
| `pay` | 59 | 33 | 15 | 11 |
| candidates | 57 | 46 | 11 | 0 |

The refused files were damaged, empty or had rewritten ids, but for four. One was a note among changes, which is now passed over. The others had a total, a second header or a fence among the
candidates, and need `--skip-rows`. A report of 400,000 members with 400 subtotals was refused in 1.1 s of a debug build's processor time, with the lines to skip.

## What it costs

Every script needs two more options. Subtotals, and a second row with a figure below the total, need `--skip-rows`, in lists too. A daily sheet of changes needs the register's
totals afterwards, so two registrars who work at once must know of each other's changes.

At first a sheet that had lost a row was no longer refused for its own total, if the stated totals were counted from its rows. An import then stopped at `--leaving`, but a `create` did not. So `sheet/own_total.rs` checks the uncounted rows below the last member. That guess can only refuse, and `--skip-rows` overrides it.
