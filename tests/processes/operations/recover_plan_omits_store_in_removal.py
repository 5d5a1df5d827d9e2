"""The plan of `recover --lost` names a store in removal that it adds to the lost ones.

a1 is in removal with every replica intact, and is only paused. --control names a1 in the command.
"""

import re
import signal
import time

import grpc
from recovery.support import decode_fields, encode_field
from support import IS_CONTROL, Cluster, report_result, wait_until

RATE_OPTIONS = ["--snapshot-bytes-per-second", "200KB", "--rebalance-bytes-per-second", "200KB"]

with Cluster(split_keys=["b"], store_options=RATE_OPTIONS) as cluster:
    a1, b1 = cluster["a1"], cluster["b1"]

    def is_a1_removed():
        nodes = cluster.run_json_command("node", "list")
        return any(node["id"] == a1.id and node["membership"] == "removed" for node in nodes)

    cluster.run_command("settings", "--balancing", "off", check=True)
    cluster.import_rows((f"{it}{index}", "v" * 1000) for it in "ab" for index in range(3000))
    for zone in "ab":
        cluster.add_node(f"{zone}2", "store", zone).start_process().wait_until_ready()
    time.sleep(3)
    cluster.start_command("node", "remove", a1.id, "--yes")
    wait_until(is_a1_removed, 30, "the removal of a1")
    lost_ids = [a1.id, b1.id] if IS_CONTROL else [b1.id]
    b1.delete_data()
    a1.send_signal(signal.SIGSTOP)
    time.sleep(17)
    plan = cluster.run_command("recover", "--lost", ",".join(map(str, lost_ids)), check=True)
    print(plan.stdout, plan.stderr)
    is_named = IS_CONTROL or bool(
        re.search(rf"[Ss]tores? [\d, ]*\b{a1.id}\b", plan.stdout + plan.stderr)
    )
    with grpc.insecure_channel(cluster["c1"].address, [("grpc.enable_http_proxy", 0)]) as channel:
        request = b"".join(encode_field(1, store_id) for store_id in lost_ids)
        response = channel.unary_unary("/torpor.v1.Admin/RecoverRegions")(request, timeout=30)
    # The field is packed, and each ID takes one byte.
    added_ids = list(decode_fields(response).get(3, b""))
    a1.send_signal(signal.SIGCONT)
    time.sleep(4)
    print("after a1 resumes, without a recovery:", cluster.get_status()["regions"])
expected = {"is_named": True, "added_lost_store_ids": [] if IS_CONTROL else [a1.id]}
actual = {"is_named": is_named, "added_lost_store_ids": added_ids}
report_result(actual != expected, expected, actual)
