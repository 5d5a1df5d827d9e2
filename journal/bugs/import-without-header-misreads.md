# An import without a header stored wrong keys

**Found by.** A model's independent test of the bulk commands.

**How it showed.** `Meier, Eva;6` stored the key `Meier`. The byte-order mark of a second, joined file became part of a
key.

**Cause.** A comma that came first always won, and only the first mark was removed.

**Fix.** A tab or a semicolon in every one of the first rows makes the delimiter ambiguous. A row that begins with a
mark is refused. A comma still precedes `|`, which values often contain.

**Test.** `delimiter_without_a_header_is_recognized_or_requested`.
