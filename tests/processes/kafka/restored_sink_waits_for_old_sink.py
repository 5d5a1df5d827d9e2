"""A sink of a restored feed writes nothing while the old cluster's sink still runs, and then checks its last records.

Feed `lost` gets a change in the old cluster after the new sink has started. Feed `idle` gets none, so it continues.
The old sinks write as release 0.4.0 does: without transactions, and without a progress.
"""

import contextlib
import time

from harness import Cluster, finish, wait_until
from support import CLUSTER_OPTIONS, Kafka, remove_progress, run_sink, start_sink
from torpor import Client

OVERLAP_S = 5
OLD_PROPERTIES = "transactional.id="


class OldReleaseKafka(Kafka):
    """Removes the progress from the records of the old cluster."""

    def _append_batch(self, broker, batch):
        records = [
            it if b"torpor-restored-feed" in it.headers else remove_progress(it)
            for it in batch.records
        ]
        return super()._append_batch(broker, batch._replace(records=records))


with (
    Cluster(3, 1, CLUSTER_OPTIONS) as source,
    Cluster(3, 1, (*CLUSTER_OPTIONS, "--base-port", "8400")) as target,
    contextlib.ExitStack() as sinks,
):
    client = Client(source.env["TORPOR_ENDPOINTS"], timeout=60)
    topics, new_sinks = {"lost": OldReleaseKafka(), "idle": OldReleaseKafka()}, {}
    for name, kafka in topics.items():
        source.run_command("feed", "create", name, "--prefix", f"{name}/")
        assert run_sink(source, name, kafka, "--until", client.put(f"{name}/1", "1"))[0] == 0
    source.run_command("backup", source.directory / "backup")
    target.run_command("restore", source.directory / "backup")
    until_ts = Client(target.env["TORPOR_ENDPOINTS"], timeout=60).put("unrelated", "1")
    with (
        start_sink(source, "lost", topics["lost"], properties=OLD_PROPERTIES),
        start_sink(source, "idle", topics["idle"], properties=OLD_PROPERTIES),
    ):
        assert wait_until(
            lambda: all(
                int(it.list_values("resolved")[-1]["ts"]) > until_ts for it in topics.values()
            ),
            60,
        )
        for name, kafka in topics.items():
            sink = start_sink(target, name, kafka, "--until", until_ts)
            new_sinks[name] = sinks.enter_context(sink)
        time.sleep(OVERLAP_S)
        client.put("lost/1", "2")
        assert wait_until(lambda: topics["lost"].list_values("change")[-1]["value"] == "2", 60)
    errors = {name: sink.communicate(timeout=120)[1] for name, sink in new_sinks.items()}
    statuses = {name: sink.returncode for name, sink in new_sinks.items()}
finish(
    "has changes that this cluster lacks" in errors["lost"] and statuses["idle"] == 0,
    f"expected: a refusal of `lost` alone; actual: {statuses}, {errors}",
)
