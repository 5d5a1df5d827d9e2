"""Batch streams that are read promptly answer every operation, also if their messages exceed the store's memory.

A refused message ends its stream only after the results of the earlier ones. Operations that wait for a lost
region do not keep the later ones from starting.
"""

from concurrent.futures import ThreadPoolExecutor

import grpc
from support import MIB, Cluster, finish, get_error_code
from torpor.v1 import torpor_pb2 as pb


def count_results(stub, messages):
    result_count = 0
    try:
        for response in stub.Batch(iter(messages), timeout=200):
            result_count += sum(not result.HasField("error") for result in response.results)
        return result_count, "ok"
    except grpc.RpcError as error:
        return result_count, get_error_code(error)


with Cluster() as cluster, ThreadPoolExecutor(100) as pool:
    stub, get = cluster.create_stub(), pb.Operation(get=pb.GetRequest(key=b"k" * 4000))
    expected, actual = [], []
    for stream_count, operation_count in ((3, 15_000), (100, 400)):
        messages = [pb.BatchRequest(operations=[get] * operation_count)] * 2
        results = [pool.submit(count_results, stub, messages) for _ in range(stream_count)]
        expected.append({(2 * operation_count, "ok")})
        actual.append({result.result() for result in results})
    puts = [
        pb.Operation(put=pb.PutRequest(key=b"k", value=value)) for value in (b"v", bytes(65 * MIB))
    ]
    expected.append((1, "too_large"))
    actual.append(count_results(stub, [pb.BatchRequest(operations=[put]) for put in puts]))
    # These puts wait for 10 s, and are more than a stream runs at a time.
    for name in ("store-2", "store-3"):
        cluster.control_node("kill", name).check_returncode()
    message = pb.BatchRequest(operations=[*[puts[0]] * 600, pb.Operation(id=1)])
    expected.append(1)
    actual.append(next(stub.Batch(iter([message]))).results[0].id)
    finish(actual != expected, expected, actual)
