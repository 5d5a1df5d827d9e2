# Two kinds of valid CSV were newly refused

**Found by.** A model's reading of the CSV fixes. 26897c9 accepted each of the files.

**How it showed.** Rows that end with a delimiter were refused if the first one was longer than 64 KiB, or had no line break. Without a
header, `a,x;y` asked for `--delimiter` although `"b",z`, or a last row `b,z` without a line break, ruled the semicolon out.

**Cause.** Both rules judge a file by the whole rows in its first 64 KiB. They took the lack of such a row, or a row that does not parse
with a semicolon, for evidence.

**Fix.** Without a whole row there, the first row sets the file's field count. A quoted key before a comma rules out the other delimiters,
and the last row of a short file counts.

**Not changed.** A file in which every row looks like `a,x;y` still needs `--delimiter`, because [`Meier, Eva;6`](import-without-header-misreads.md)
looks the same.

**Tests.** `final_delimiters_are_accepted_if_the_preamble_holds_no_whole_row` and `later_row_rules_out_a_semicolon_as_the_delimiter`.
