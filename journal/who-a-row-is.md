# Who a row is

Five checks each guarded a part of this question: two for namesakes, one for spellings, one for leavers and one for moves. Whole sheets had some and sheets of changes others, and F1003, F1007 and F1136 lay in the gaps.

`People::who` now answers for each row of either kind: a member, new, or doubtful. It runs on the finished plan, so it sees what the register would make of the row. Doubt refuses the import.
Its test draws 20,000 sheets from real people, and demands that each row is its person or that the sheet is refused.

| Option | Verdict |
| --- | --- |
| Demand `new` in each joiner's row | A yearly sheet has thousands of joiners and no column of addresses. So `--new-people` says it once. |
| Doubt every joiner beside a `remove` in a sheet of changes | That is an ordinary day, so registrars would pass the option by habit. Only equal shares raise the doubt there. |
| Let a dry run refuse too | It is how one sees the rows to vouch for. |

Lists and bank details add nobody, and the fund looks their ids up. They keep their own check for twins, on the same search.

The test's first run found a row that no rule can see: a leaver who comes back under an unrelated id, with no address. It is in the [limits](../docs/reference/limits.md#what-cannot-be-known), with two more of its kind.
