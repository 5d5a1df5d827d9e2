# A dead store became the only witness of its zone

**Found by** the script `first_store_that_returns_does_not_become_the_only_witness_of_its_zone`, after an unrelated change had shifted its timing. It had
already failed with 3 of 12 other values of `TORPOR_SCRIPT_SEED`.

**How it showed.** Both stores of a zone were cut off. One returned for 0.6 s and lost power together with another zone, and then the other returned.
The resolved timestamp stalled until the failed nodes were back.

**Cause,** by the code and the trace's times. A failed witness left the set 1 s after another store of its zone had reported. Stores report once a second and count as up
for 2.5 s, so the dead store could remain as the only witness. Nothing could then certify the placement log.

**Fix.** The failed witness also stays until another witness of its zone has reported after that second.
