"""The last copy of a region has missed a split, and a move of the right half. It is recovered."""

from operations.placement_recovery_hides_missed_move import RECOVERED, run_recovery
from operations.support import report_result

actual, _ = run_recovery(["a2"], ["a2", "b1"], split_key="g")
report_result(actual != RECOVERED, RECOVERED, actual)
