"""A tiered topic in a directory store that both kinds of broker load."""
import contextlib
from harness import *

SEGMENT_BYTES = 1000
TOPIC_CONFIGS = {"remote.storage.enable": "true", "local.retention.bytes": 1, "internal.segment.bytes": SEGMENT_BYTES, "min.insync.replicas": 1}
EARLIEST, EARLIEST_LOCAL, LATEST_TIERED = -2, -4, -5
OFFSET_OUT_OF_RANGE = 1


@contextlib.contextmanager
def start_tiered_cluster(release, broker_kinds, metadata_replica_count=1):
    """Yields the cluster and its store's directory."""
    plugin_jar = next((pathlib.Path(os.environ["TOWLINE"]).resolve().parent.parent / "lib/plugin-runtime").glob("towline-plugins*.jar"))
    metadata_prefix = "rlmm.config.remote.log.metadata.topic."
    with tempfile.TemporaryDirectory(prefix="towline-store-") as store, Cluster(release, [TOWLINE], broker_kinds, properties=[
            "unstable.api.versions.enable=true",
            "remote.log.storage.system.enable=true", "remote.log.storage.manager.class.name=io.towline.plugins.store.DirectoryStore",
            f"remote.log.storage.manager.class.path={plugin_jar}", f"rsm.config.directory={store}", "remote.log.metadata.manager.listener.name=INTERNAL",
            metadata_prefix + "num.partitions=1", metadata_prefix + f"replication.factor={metadata_replica_count}", metadata_prefix + "min.isr=1",
            "transaction.state.log.num.partitions=1", "transaction.state.log.replication.factor=1", "transaction.state.log.min.isr=1",
            "remote.log.manager.task.interval.ms=300", "log.retention.check.interval.ms=300", "log.initial.task.delay.ms=0",
            "auto.leader.rebalance.enable=false"]) as cluster:
        yield cluster, pathlib.Path(store)


def pad_value(name, batches_per_segment=1):
    """Returns a value, which is also its record's key, whose batch fits that often in a segment."""
    return name.ljust((SEGMENT_BYTES // batches_per_segment - 100) // 2)


def list_offset(cluster, broker_id, timestamp):
    request = {"replicaId": -1, "isolationLevel": 0, "topics": [{"name": "orders", "partitions": [{"partitionIndex": 0, "currentLeaderEpoch": -1, "timestamp": timestamp}]}]}
    return cluster.send_request(broker_id, "ListOffsets", 9, request)["topics"][0]["partitions"][0]["offset"]


def wait_for_offset(cluster, broker_id, timestamp, min_offset):
    wait_until(lambda: list_offset(cluster, broker_id, timestamp) >= min_offset, 60, f"offset {min_offset} for timestamp={timestamp}")


def read_names(cluster, broker_id, offset):
    """Returns the unpadded values of one Fetch response by offset, and its error code."""
    result = cluster.fetch_partition(broker_id, "orders", offset)
    return {row[0]: row[2].strip() for row in result["rows"]}, result["errorCode"]
