"""The last copy of a region has missed a split, and a move of the right half. The loss is reported.

The left half's snapshot can release that copy, which is an open bug with its own test in the
simulator. The recovery must then refuse the right half.
"""

from operations.placement_recovery_hides_missed_move import RECOVERED, run_recovery
from operations.support import report_result

actual, output = run_recovery(["a2"], ["a2", "b1"], split_key="g")
is_refused = actual["is_reported"] and actual["exit_status"] == 1 and "`torpor restore`" in output
report_result(actual != RECOVERED and not is_refused, f"{RECOVERED}, or a refusal", actual)
