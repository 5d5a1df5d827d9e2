"""The sink of a feed that was restored twice also reads the records from before the first restore.

Trigger: the topic ends with another feed's records, which precede that restore by more than the search's margin.
"""

import runpy
import sys
from pathlib import Path

sys.argv.append("--late")
runpy.run_path(str(Path(__file__).with_name("twice_restored_sink_keeps_lost_changes.py")))
