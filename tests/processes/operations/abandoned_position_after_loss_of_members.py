"""Positions of an abandoned history stay refused after all placement members are lost.

The members are lost after the rollback of every node, and once more before they have served from a
second rollback. Earlier checkpoints stay valid, and the recovered cluster is healthy.
"""

import time

from operations.support import Cluster, report_result, wait_until

with Cluster() as cluster:
    nodes = list(cluster.nodes.values())
    members = [cluster[name] for name in ("pa", "pb", "pc")]
    stores = [cluster[name] for name in cluster.store_names]

    def write_key():
        return cluster.run_json_command("put", "key", "1", "--timeout", "30s")[0]["commit_ts"]

    def create_checkpoint():
        end_ts = write_key()
        lines = cluster.run_json_command("feed", "--from", int(end_ts) - 1, "--until", end_ts)
        return lines[-1]["checkpoint"]

    def resume_feed(checkpoint):
        feed = cluster.run_command("feed", "--from", checkpoint, "--until", write_key())
        return "refused" if "abandoned" in feed.stderr else feed.returncode

    def wait_for_file(name):
        paths = [store.data_directory / name for store in stores]
        wait_until(lambda: all(it.exists() and it.stat().st_size for it in paths), 30, name)

    def abandon_checkpoint(delay_s):
        """Returns a checkpoint from after a copy, and leaves every node stopped on that copy."""
        wait_for_file("timestamp")
        for node in nodes:
            node.stop_process()
        for node in nodes:
            node.copy_data(f"copy-{delay_s}")
        for node in [node.start_process() for node in nodes]:
            node.wait_until_ready()
        time.sleep(delay_s)
        checkpoint = create_checkpoint()
        for node in nodes:
            node.stop_process()
        for node in nodes:
            node.restore_data(f"copy-{delay_s}")
        return checkpoint

    def recover_members():
        for member in members:
            member.delete_data()
        for node in nodes:
            if not node.is_running():
                node.start_process()
        addresses = ",".join(member.address for member in members)
        options = ("--placement", addresses, "--yes", "--timeout", "60s")
        cluster.run_logged_command("recover", *options, check=True)

    earlier = create_checkpoint()
    first_abandoned = abandon_checkpoint(0)
    for store in stores:
        (store.data_directory / "timelines").unlink(missing_ok=True)
    for node in [node.start_process() for node in nodes]:
        node.wait_until_ready()
    later = create_checkpoint()
    wait_until(lambda: (stores[0].data_directory / "timelines").exists(), 20)
    recover_members()
    actual = [resume_feed(it) for it in (earlier, later, first_abandoned)]

    # The stores bound their timestamps only to 3 s, and these are up to 3 s ahead after a recovery.
    second_abandoned = abandon_checkpoint(7)
    recover_members()
    actual += [resume_feed(it) for it in (earlier, later, first_abandoned, second_abandoned)]
    cluster.wait_until_healthy()
expected = [0, 0, "refused", 0, 0, "refused", "refused"]
report_result(actual != expected, expected, actual)
