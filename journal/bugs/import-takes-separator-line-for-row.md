# `import --no-header` stored Excel's `sep=;` line as a key

**Found by.** A model's independent test of the clients.

**How it showed.** The import succeeded, and the cluster had the key `sep=` with an empty value.

**Cause.** With a header that line counts as a title. Without one, every line was a row.

**Fix.** Such a first line names the delimiter, and a notice says that it was ignored. A quoted `"sep="` is still a key.

**Test.** `separator_line_without_a_header_names_the_delimiter`.
