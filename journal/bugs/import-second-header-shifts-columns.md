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

**The last form.** `id,2026,key,value` after `key,value,x,y` still counted as data, since refusing it also refuses `a,1,key,value`. [Strict CSV](../strict-csv.md) later refused both,
and replaced these rules and their tests.
