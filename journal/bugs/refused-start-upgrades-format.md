# A refused start raised the directory's format

A model's independent test of the operator's procedures started a directory of 0.1.0 with another cluster's endpoints. The node exited, but
its identity had the new format, which 0.1.0 refuses.

The format was raised when the directory was opened. It now follows the check of the endpoints, and still precedes any write to the log or
the engine. The test is `operations/refused_start_upgrades_format.py`.
