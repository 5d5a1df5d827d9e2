# The header of a second, joined CSV file was imported as a row

**Found by** a model's independent test of the fixes to the clients.

**Symptom.** After `key,value,note`, the lines `key,comment,value` and `b,remark,2` stored `b=remark`, with exit status 0.

**Cause.** A row counted as a header only if the cells at the first file's key and value indexes were names of the first header.

**Fix.** Any row that would be accepted as a header is refused. Without a header, a `sep=;` line below the first is still a valid row.

**Test.** The table of refused inputs in `torpor-bulk/src/format/tests.rs`.

**A further form,** from a model's independent test of the clients: `site,owner,key,value` after `key,value,site,owner`. A row with `key` and
`value` only in ignored columns counts as data, since a note can hold those words. Such a row is now refused too if it has every name
of the first header. One with other names as well cannot be told from data.
