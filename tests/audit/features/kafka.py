"""`python -m features.kafka RUN_DIRECTORY ROLE`: librdkafka's mock brokers, or their consumer."""

import json
import sys
import threading
from pathlib import Path

from confluent_kafka import OFFSET_BEGINNING, Consumer, Producer, TopicPartition

from features.records import (
    SHARD_COUNTS_BY_FORMAT,
    HistoryFile,
    abbreviate_value,
    decode_json_change,
)

BROKER_FILE_NAME = "brokers.txt"
PARTITION_COUNT = 4


def run_brokers(run_directory):
    """The mock cluster listens on loopback, and creates each topic that a client asks for."""
    producer = Producer({"test.mock.num.brokers": 2})
    for topic in SHARD_COUNTS_BY_FORMAT:
        metadata = producer.list_topics(topic, timeout=10)
        assert len(metadata.topics[topic].partitions) == PARTITION_COUNT
    addresses = ",".join(f"{broker.host}:{broker.port}" for broker in metadata.brokers.values())
    (run_directory / "brokers.tmp").write_text(addresses)
    (run_directory / "brokers.tmp").rename(run_directory / BROKER_FILE_NAME)
    threading.Event().wait()


def decode_message(message):
    if control := dict(message.headers() or ()).get("torpor-control"):
        control = json.loads(control)
        return {"event": control["type"], "ts": int(control["ts"]), "shard": control["shard"]}
    if message.value() is None:
        return {"event": "tombstone"}
    body = json.loads(message.value())
    if message.topic() == "json":
        return {"event": "change", "ts": int(body["commit_ts"]), "change": decode_json_change(body)}
    old_value, value = (body[side] and body[side]["value"] for side in ("before", "after"))
    change = [json.loads(message.key())["key"], *map(abbreviate_value, (value, old_value))]
    return {
        "event": "change",
        "ts": int(body["source"]["commit_ts"]),
        "change": [*change, body["op"]],
    }


def run_consumer(run_directory):
    history = HistoryFile(run_directory, "kafka")
    addresses = (run_directory / BROKER_FILE_NAME).read_text()
    options = {"group.id": "audit", "enable.auto.commit": False, "fetch.wait.max.ms": 50}
    consumer = Consumer({"bootstrap.servers": addresses, "auto.offset.reset": "error", **options})
    partitions = [
        TopicPartition(topic, index, OFFSET_BEGINNING)
        for topic in SHARD_COUNTS_BY_FORMAT
        for index in range(PARTITION_COUNT)
    ]
    consumer.assign(partitions)
    while True:
        for message in consumer.consume(1000, timeout=0.1):
            # A mock broker keeps only 5 MB for each partition, so a slow consumer fails here.
            if message.error():
                raise RuntimeError(message.error())
            position = {"topic": message.topic(), "partition": message.partition()}
            history.write_record("kafka", **position, **decode_message(message))


if __name__ == "__main__":
    {"brokers": run_brokers, "consumer": run_consumer}[sys.argv[2]](Path(sys.argv[1]))
