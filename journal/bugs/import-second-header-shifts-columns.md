# The header of a second, joined CSV file was imported as a row

**Found by** a model's independent test of the fixes to the clients.

**Symptom.** After `key,value,note`, the lines `key,comment,value` and `b,remark,2` stored `b=remark`, with exit status 0.

**Cause.** A row counted as a header only if the cells at the first file's key and value indexes were names of the first header.

**Fix.** Any row that would be accepted as a header is refused. Without a header, a `sep=;` line below the first is still a valid row.

**Test.** The table of refused inputs in `torpor-bulk/src/format/tests.rs`.

**A further form,** from a model's independent test of the clients: `site,owner,key,value` after `key,value,site,owner`. A row with `key` and
`value` only in ignored columns counts as data, since a note can hold those words. Refusing it if it had *every* name of the first header was
incomplete: a model's independent test of the operator's tools left one name out, and a model's review renamed them. It is now data only if it has
*no* other name of that header, and a digit in its key or value (`joined_header_is_refused_although_it_omits_or_renames_ignored_columns`).

**Cost.** The data row `ann,active,key,value` is refused as ambiguous, although 26897c9 accepted it. The message says how to import it.

**Open.** `id,2026,key,value` after `key,value,x,y` still counts as data. Refusing it would also refuse `a,1,key,value`, which an earlier fix made valid again.
`joined_header_that_looks_like_data_is_refused` is expected to fail.
