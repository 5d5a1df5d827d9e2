"""The last copy of a region has missed two moves, so the rebuilt directory names no lost store."""

from operations.placement_recovery_hides_missed_move import RECOVERED, run_recovery
from operations.support import report_result

actual, _ = run_recovery(["a2", "b2"], ["a2", "b2"])
report_result(actual != RECOVERED, RECOVERED, actual)
