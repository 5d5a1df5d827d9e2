# A header with a line break, or a second header, gave wrong rows

**Found by.** A model's independent test of the clients. 26897c9 behaves the same.

**How it showed.** Under `id,"Ship⏎date",key,value,notes`, the dates became the keys. The header of a second, joined file was stored
as a row if it had a byte-order mark and quotes, a capital outside ASCII, or other columns. After `value,key`, every row was exchanged.

**Cause.** The search for the header parsed each line by itself, and so found the header's second half. A repeated header had to
equal the first one field by field, ignoring only ASCII case.

**Fix.** The search parses a whole record from the start of each line. A row repeats the header if it has the names of the key and the
value, and column names in both of their positions. An export's rows are exempt, since any key must survive a round trip. A row that begins
with a byte-order mark is now refused under a header too.

**Cost.** The data row `value,key` needs `--no-header`, as `key,value` already did.

**Tests.** `files_as_people_save_them_give_the_same_rows`, `malformed_row_is_refused_with_its_line_number` and
`column_names_are_data_in_an_export_and_in_ignored_columns`.
