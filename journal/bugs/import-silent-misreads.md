# Ordinary files were imported with wrong keys or values

**Found by.** A model's independent test of the bulk commands.

**How it showed.** A `.tsv` file without a header was divided at a comma, `b/1, "Oslo"` kept its quotes, and a malformed
byte became U+FFFD, each with exit status 0.

**Cause.** Without a header the delimiter was always a comma. Fields were trimmed after their quotes were parsed.
`encoding_rs_io` can only replace malformed input.

**Fix.** Without a header, `.tsv` means a tab, and otherwise the first row decides or is reported as ambiguous. A quote
after a space is an error. The decoder turns a malformed sequence into a byte that is invalid in UTF-8, so its row fails
with the line number.

**Variants.** 115 generated variants of three sample files then showed one more misread: a column named `value base64`
was ignored with a notice, and its rows got empty values. That name now matches with any separator.

**Cost.** Some ambiguous files that were accepted now need `--delimiter` or quotes.

**Test.** `delimiter_without_a_header_is_recognized_or_requested`, `quote_after_a_space_is_refused` and
`malformed_text_of_any_encoding_is_refused_with_its_line_number`.

**A regression,** from a model's independent test of the fix. Any quote in the first key ruled a delimiter out, so `container|40",5` was
split at `|`. Only a quote that opens a field does that now, and this row asks for `--delimiter`
(`only_a_quote_that_opens_a_field_rules_out_a_delimiter`).
