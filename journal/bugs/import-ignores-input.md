# Import ignored column flags and a field

**Found by** a model's independent test of the clients.

**Symptom.** `import --key-column value --value-column key` of JSON Lines did not swap the fields. The CSV row `1,5,a` under
`value,,key` lost its `5`. Both exited with 0 and no notice.

**Cause.** The JSON Lines reader never saw the CSV options. Every unnamed column before the key counted as row numbers, even after the value.

**Fix.** Other column names are refused for JSON Lines. `--delimiter` and `--no-header` cannot change such a row, so they get a notice,
and scripts that pass them keep working. Row numbers must precede every used column. A reading of the flags of `export`, `backup`,
`restore` and `delete --prefix` found none that is ignored. A byte-order mark overrides `--encoding`, as its help says.

**Tests.** `csv_options_for_json_lines_are_refused_or_reported` and `malformed_row_is_refused_with_its_line_number`.
