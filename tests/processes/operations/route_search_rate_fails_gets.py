"""With 20,000 regions and no placement member, 100 concurrent gets time out. --control stops no member."""

import time
from concurrent.futures import ThreadPoolExecutor

from grpc_caller import create_stub
from support import IS_CONTROL, Cluster, report_result
from torpor.v1.torpor_pb2 import GetRequest

with Cluster(split_keys=[f"k{index:05}" for index in range(1, 20000)]) as cluster:
    time.sleep(8)
    stub = create_stub(cluster["a1"].address)
    stub.Get(GetRequest(key=b"a"), timeout=10)
    for name in [] if IS_CONTROL else ["pa", "pb", "pc"]:
        cluster[name].stop_process()
    time.sleep(2)

    def try_get(index):
        try:
            return not stub.Get(GetRequest(key=b"k%05dx" % index), timeout=10).row.HasField("value")
        except Exception:
            return False

    answer_count = sum(ThreadPoolExecutor(100).map(try_get, range(100, 20000, 200)))
report_result(answer_count != 100, "100 answers", f"{answer_count} answers")
