"""A position that only lost stores have served stops at the gap, and is not taken for abandoned.

The stores a1 and b1 and the members outlive the other stores, and are then lost. The prefix `lost`
has its majority on those two, and the prefix `kept` on the survivors.
"""

import subprocess

from operations.support import Cluster, parse_json_lines, report_result, wait_until

with Cluster(("a1", "b1", "c1", "b2"), split_keys=list("cdefghi")) as cluster:
    members = [cluster[name] for name in ("pa", "pb", "pc")]
    lost_stores, survivors = [cluster["a1"], cluster["b1"]], [cluster["b2"], cluster["c1"]]

    def find_prefix(store):
        for key in "cdefghi":
            replicas = cluster.run_json_command("region", key)[0]["replicas"]
            if any(replica["store_id"] == store.id for replica in replicas):
                return key

    def write_key(key):
        return cluster.run_json_command("put", key, "1", "--timeout", "30s")[0]["commit_ts"]

    def start_feed(name, *options):
        with (cluster.directory / name).open("w") as output:
            return cluster.start_command("feed", *options, stdout=output, stderr=subprocess.PIPE)

    def read_lines(name):
        return parse_json_lines((cluster.directory / name).read_text().rpartition("\n")[0])

    def wait_for_timestamp(name, min_ts):
        wait_until(lambda: any(int(it.get("ts", 0)) >= min_ts for it in read_lines(name)), 30, name)

    def classify_error(text):
        causes = {"abandoned history": "refused", "is accepted": "gap", "recover --lost": "waits"}
        return next((cause for pattern, cause in causes.items() if pattern in text), text)

    def run_feed(*options):
        result = cluster.run_logged_command("feed", *options, timeout_s=30)
        return classify_error(result.stderr) if result.returncode else "ok"

    cluster.run_command("settings", "--balancing", "off", check=True)
    lost, kept = find_prefix(cluster["b1"]), find_prefix(cluster["b2"])
    feeds = {
        "ordered": start_feed("ordered", "--prefix", lost),
        "per-region": start_feed("per-region", "--per-region"),
    }
    for name in feeds:
        wait_for_timestamp(name, int(write_key(kept)))
    paths = [store.data_directory / "timestamp" for store in survivors]
    wait_until(lambda: all(it.exists() and it.stat().st_size for it in paths), 30, "timestamps")
    for store in survivors:
        store.stop_process()
    # The recovery's outage starts at most 3 s after the survivors' newest timestamp.
    outage_ts = int(write_key(lost)) + (4500 << 18)
    for name in feeds:
        wait_for_timestamp(name, outage_ts)
    checkpoint = [it for it in read_lines("ordered") if "checkpoint" in it][-1]["checkpoint"]

    for node in members + lost_stores:
        node.delete_data()
    for node in members + survivors + [cluster.add_node("a2", "store", "a")]:
        node.start_process()
    options = ("--lost", ",".join(str(it.id) for it in lost_stores), "--yes", "--timeout", "60s")
    addresses = ",".join(member.address for member in members)
    cluster.run_logged_command("recover", "--placement", addresses, *options, check=True)
    actual = {
        "before the gap": run_feed("--prefix", lost, "--from", checkpoint, "--timeout", "5s"),
        "kept keys before the gap": run_feed("--prefix", kept, "--from", checkpoint),
    }
    wait_until(lambda: cluster.run_command("recover", *options).returncode == 0, 60, "the recovery")
    gaps = [it for it in cluster.run_json_command("recover", *options) if it["type"] == "gap"]
    until = ("--until", write_key(lost))
    accept = [word for gap in gaps for word in ("--accept-gap", gap["to_ts"])]
    actual |= {
        "resumed": run_feed("--prefix", lost, "--from", checkpoint, *until),
        "accepted": run_feed("--prefix", lost, "--from", checkpoint, *until, *accept),
        "kept keys": run_feed("--prefix", lost, "--prefix", kept, "--from", checkpoint, *until),
        "create": run_feed("create", "billing", "--prefix", lost, "--from", checkpoint),
        "create with kept keys": run_feed("create", "mirror", "--from", checkpoint),
        "seek": run_feed("seek", "billing", "--to", checkpoint),
        "named": run_feed("--name", "billing", "--from", checkpoint, *until),
    }
    for name, process in feeds.items():
        actual[name] = classify_error(process.communicate(timeout=30)[1])
expected = {
    "before the gap": "waits",
    **dict.fromkeys(["accepted", "create", "seek"], "ok"),
    **dict.fromkeys(["resumed", "named", *feeds], "gap"),
    **dict.fromkeys(["kept keys before the gap", "kept keys", "create with kept keys"], "refused"),
}
report_result(actual != expected, expected, actual)
