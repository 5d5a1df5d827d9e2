"""After a power loss everywhere, two zones wait for the third until an operator attests their disks.

One member was also moved with `cp -a`.
"""

from support import Cluster, report_result, wait_until

with Cluster() as cluster:
    cluster.run_command("put", "key", "value", check=True)
    for node in cluster.nodes.values():
        node.stop_process()
    cluster["pa"].copy_data()
    cluster["pa"].restore_data()
    for name in ("pa", "pb", "a1", "b1"):
        cluster[name].start_process()
    assert cluster.get_value("key", "--timeout", "3s") != "value", "the zones do not wait"
    for arguments, expected in (
        (["a"], "pass --yes"),
        (["a,x", "--yes"], 'zone "x" has no placement member'),
        (["a,c", "--yes"], "does not answer"),
    ):
        result = cluster.run_command("node", "attest", *arguments)
        assert result.returncode != 0 and expected in result.stderr, result
    cluster.attest_zones("a", "b")
    has_value = wait_until(lambda: cluster.get_value("key", "--timeout", "2s") == "value", 10)
    repetition = cluster.run_json_command("node", "attest", "a", "--yes")
    assert repetition == [{"zone": "a", "id": cluster["pa"].id, "was_waiting": False}], repetition
report_result(not has_value, "the value", "the value" if has_value else "only errors for 10 s")
