"""A client's short scans all succeed while another overloads the store with scans behind deleted rows."""

import json
import subprocess

from support import BINARY, enter_namespaces, finish

enter_namespaces()
flags = ["--regions", "1000", "--case", "queue-head", "--duration", "10s"]
output = subprocess.check_output([BINARY, "bench", "scenario", "overload", *flags])
probe = json.loads(output)["probe_during"]
finish(probe["errors"], "no failed request of the light client", probe)
