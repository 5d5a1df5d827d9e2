"""Commands of named feeds, and checkpoints in the form of release 0.3.0."""

import re
import zlib

OPTIONS = ("--memory", "256MB", "--workers", "1")


def put_key(cluster):
    return cluster.run_command("put", "charge", "1", "--timeout", "60s")[0]["commit_ts"]


def consume_feed(cluster, name, *flags):
    """Writes one key, and returns the checkpoint that follows it, or None after a refusal."""
    arguments = ("feed", "--name", name, "--until", put_key(cluster), "--timeout", "60s", *flags)
    try:
        return cluster.run_command(*arguments)[-1]["checkpoint"]
    except RuntimeError as error:
        assert "start without the checkpoint" in str(error), error
        return None


def remove_feed_name(checkpoint):
    """Returns the checkpoint as release 0.3.0 has issued it."""
    prefix, fields = checkpoint.rpartition("-")[0].split("-", 1)
    fields, count = re.subn(r"-o-o[0-9a-f]{8}", "", fields)
    assert count == 1, checkpoint
    return f"{prefix}-{fields}-{zlib.crc32(fields.encode()):08x}"
