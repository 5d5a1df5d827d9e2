"""A feed's position from the first moments after a copy of running nodes is refused.

Its timestamp alone looks valid after the rollback: for 250 ms, and for 3 s if the members are then
lost. The same position continues after a mere crash, and so does one from just before the copy.
"""

import signal
import subprocess
import time

from operations.support import Cluster, parse_json_lines, report_result, run_tool, wait_until

with Cluster() as cluster:
    nodes, directory = list(cluster.nodes.values()), cluster.directory
    members = [cluster[name] for name in ("pa", "pb", "pc")]

    def write_key(key="key"):
        return cluster.run_json_command("put", key, "1", "--timeout", "30s")[0]["commit_ts"]

    def advance_checkpoint(start):
        lines = cluster.run_json_command("feed", "--from", start, "--until", write_key())
        return lines[-1]["checkpoint"]

    def run_command(*arguments):
        result = cluster.run_logged_command(*arguments, "--timeout", "30s")
        return "refused" if "abandoned history" in result.stderr else result.returncode

    def resume_feed(checkpoint, *options):
        return run_command("feed", "--from", checkpoint, "--until", write_key(), *options)

    def copy_running_nodes(name):
        # The witnesses have then recorded every write, so that the copies are of one moment.
        time.sleep(2)
        (directory / name).mkdir()
        for node in reversed(nodes):
            node.send_signal(signal.SIGSTOP)
        time.sleep(0.02)
        run_tool("cp", "-a", *(node.data_directory for node in nodes), directory / name)
        for node in nodes:
            node.send_signal(signal.SIGCONT)

    def restart_nodes(copy_name=None, emptied_nodes=()):
        for node in nodes:
            node.stop_process()
        for node in nodes if copy_name else []:
            node.delete_data()
            if node not in emptied_nodes:
                run_tool("cp", "-a", directory / copy_name / node.name, node.data_directory)
        # A shorter interval is no outage.
        time.sleep(2.5)
        for node in nodes:
            node.start_process()

    cluster.wait_until_healthy()
    cluster.run_command("feed", "create", "billing", check=True)
    earlier = advance_checkpoint(write_key())
    copy_running_nodes("first")
    later = advance_checkpoint(earlier)
    restart_nodes()
    actual = {"after a crash": resume_feed(later)}
    restart_nodes("first")
    actual |= {
        "earlier": resume_feed(earlier),
        "earlier seek": run_command("feed", "seek", "billing", "--to", earlier),
        "later": resume_feed(later),
        "later named": resume_feed(later, "--name", "billing"),
        "later seek": run_command("feed", "seek", "billing", "--to", later),
        "later create": run_command("feed", "create", "mirror", "--from", later),
    }

    earlier = advance_checkpoint(write_key())
    cluster.run_command("backup", directory / "earlier", check=True)
    with (directory / "feed").open("w") as output:
        feed = cluster.start_command(
            "feed", "--from", earlier, stdout=output, stderr=subprocess.PIPE
        )
    copy_running_nodes("second")
    commit_ts = int(write_key())

    def has_feed_passed_commit():
        lines = parse_json_lines((directory / "feed").read_text().rpartition("\n")[0])
        return any(int(line.get("ts", 0)) >= commit_ts for line in lines)

    wait_until(has_feed_passed_commit, 30, "the running feed")
    later = advance_checkpoint(earlier)
    backup = cluster.start_command("backup", directory / "later")
    exported = cluster.run_json_command("export", "--output", directory / "rows")[0]["checkpoint"]
    assert backup.wait() == 0
    restart_nodes("second", members)
    addresses = ",".join(member.address for member in members)
    cluster.run_command(
        "recover", "--placement", addresses, "--yes", "--timeout", "60s", check=True
    )
    actual |= {
        "earlier without members": resume_feed(earlier),
        "later without members": resume_feed(later),
        "earlier backup": run_command("backup", directory / "earlier"),
        "later backup": run_command("backup", directory / "later"),
        "later export": resume_feed(exported),
    }
    has_ended = wait_until(lambda: feed.poll() is not None, 20)
    is_refused = has_ended and "abandoned history" in feed.stderr.read()
    actual["later running"] = "refused" if is_refused else feed.returncode
expected = {name: "refused" if name.startswith("later") else 0 for name in actual}
report_result(actual != expected, expected, actual)
