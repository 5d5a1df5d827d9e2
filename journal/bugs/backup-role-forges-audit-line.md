# A `backup` certificate could forge an audit line

**Found by.** A model's independent test of roles, limits and bad input.

**How it showed.** It created a change log's feed whose URL held newlines and the text of an audit line, which the stores then logged.

**Cause.** The text log escaped string fields, but not messages or fields that use `Display`.

**Fix.** The field formatter escapes control characters in every event, so no call site has to.

**Test.** `newline_in_a_message_or_a_field_starts_no_line`.
