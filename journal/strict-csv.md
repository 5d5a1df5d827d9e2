# Strict CSV

**Problem.** Four fixes had each added a guess: whether a [short row](bugs/truncated-csv-row-imports-empty-value.md) was cut off, whether an
[empty surplus field](bugs/import-ignores-empty-surplus-field.md) hid a delimiter, what the [file's habit](bugs/import-refuses-valid-csv.md) was, and
whether a row with [column names](bugs/import-second-header-shifts-columns.md) was data. Three inputs still gave wrong rows. Under
`site,key,value,note`, the row `b,2,n` stored the key `2`.

| Option | Result |
| --- | --- |
| More guesses | Each earlier one had a counterexample |
| A flag for every other dialect | The header shows the delimiter, the byte-order mark and the title without ambiguity, so this only breaks users |
| Every row has the header's field count, and none parses as a header (chosen) | Replaces the four guesses and their tests |

**Cost.** Rows that omit unused columns or end with an extra delimiter are refused, and so is the data row `a,1,key,value`.

**Kept.** An export can hold the key `key` with the value `value`, and must import again. No header has that row's empty fields.

**Assumption.** One input is one complete table. `b,12` that was cut from `b,123`, and the joined header `id,amount`, are valid data. So `import`
takes several files. They form one sequence of rows, since separate runs of `--if-absent` would keep a key's first value.
