import tempfile
import uuid
from pathlib import Path

import pytest
from local_cluster import LocalCluster


@pytest.fixture(scope="session")
def cluster():
    with tempfile.TemporaryDirectory() as directory, LocalCluster(Path(directory)) as cluster:
        yield cluster


@pytest.fixture
def client(cluster):
    with cluster.create_client() as client:
        yield client


@pytest.fixture
def prefix():
    """A key prefix that no other test uses."""
    return uuid.uuid4().hex.encode() + b"/"
