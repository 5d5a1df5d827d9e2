# An unquoted delimiter cut a value short

**Found by.** A model's independent test of the bulk commands.

**How it showed.** Under the header `key,value,note`, the row `a,1,250.00,` stored the value `1`.

**Cause.** Empty fields after the last column were always ignored, since some programs end each row with a delimiter.

**Fix.** Such a row is refused if it has over two filled fields, and more fields than the shortest of the file's first rows.
If all of those have the surplus field, the file cannot be told from one with final delimiters.

[Strict CSV](../strict-csv.md) later replaced this rule and its tests, and refuses that file too.
