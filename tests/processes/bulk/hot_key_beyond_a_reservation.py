"""Is distant_import_of_hot_key.py with a round trip that outlasts a reservation."""

import os
import runpy
from pathlib import Path

os.environ |= {"ROUND_TRIP_S": "0.5", "TIMEOUT_S": "30"}
runpy.run_path(str(Path(__file__).with_name("distant_import_of_hot_key.py")))
