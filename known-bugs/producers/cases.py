"""Each case returns True if the bug shows."""
import concurrent.futures, os, pathlib, select, signal, socket, struct, subprocess, sys, time, traceback
import confluent_kafka as rdkafka
from confluent_kafka.admin import AdminClient, NewTopic
from kafka.record.default_records import DefaultRecordBatchBuilder
import wire
from cluster import Cluster, wait_until

IS_CONTROL = os.environ.get("CONTROL") == "1"
PROPERTIES = ["offsets.topic.num.partitions=1", "transaction.state.log.num.partitions=1", "group.initial.rebalance.delay.ms=0"]
CASES = {}


def register_case(function):
    CASES[function.__name__.removeprefix("check_").replace("_", "-")] = function
    return function


def find_coordinator(cluster, key_type=0):
    response = wire.send_request(cluster.base_port + 1, "FindCoordinator", 2, Key="group", KeyType=key_type)
    return response["ErrorCode"] == 0 and response["Port"]


def prepare_cluster(cluster, **topic_config):
    admin = AdminClient({"bootstrap.servers": cluster.bootstrap, "log_level": 0})
    wait_until(lambda: len(wire.send_request(cluster.base_port + 1, "Metadata", 4, Topics=[])["Brokers"]) == len(cluster.broker_ids), 60, "all brokers")
    admin.create_topics([NewTopic("events", 1, len(cluster.broker_ids), config=topic_config)])["events"].result()
    for key_type in (0, 1):
        wait_until(lambda: find_coordinator(cluster, key_type), 60, f"a coordinator of key_type={key_type}")
    fetch_offset(cluster, "group")


def fetch_offset(cluster, group_id):
    def fetch_partition():
        if port := find_coordinator(cluster):
            response = wire.send_request(port, "OffsetFetch", 5, GroupId=group_id, Topics=[{"Name": "events", "PartitionIndexes": [0]}])
            return response["ErrorCode"] == 0 and response["Topics"][0]["Partitions"][0]
    return wait_until(fetch_partition, 60, f"the offset of group_id={group_id}")["CommittedOffset"]


def get_partition(cluster, topic):
    return wire.send_request(cluster.base_port + 1, "Metadata", 7, Topics=[{"Name": topic}])["Topics"][0]["Partitions"][0]


def move_leader(cluster, topic, leader_id):
    replicas = sorted(cluster.broker_ids, key=lambda node_id: node_id != leader_id)
    wire.send_request(cluster.base_port + 1, "AlterPartitionReassignments", 0, Topics=[{"Name": topic, "Partitions": [{"PartitionIndex": 0, "Replicas": replicas}]}])

    def elect_leader():
        wire.send_request(cluster.base_port + 1, "ElectLeaders", 2, TopicPartitions=[{"Topic": topic, "Partitions": [0]}])
        return get_partition(cluster, topic)["LeaderId"] == leader_id
    wait_until(elect_leader, 30, f"leader_id={leader_id} of topic={topic}")


def produce_batch(port, sequence, timestamp, value):
    builder = DefaultRecordBatchBuilder(2, 0, False, 7, 0, sequence, 1 << 20)
    builder.append(0, timestamp, b"key", value, [])
    response = wire.send_request(port, "Produce", 7, Acks=-1, TimeoutMs=10000,
                                 TopicData=[{"Name": "events", "PartitionData": [{"Index": 0, "Records": bytes(builder.build())}]}])
    return response["Responses"][0]["PartitionResponses"][0]["ErrorCode"]


MIXED_PROPERTIES = [*PROPERTIES, "offsets.topic.replication.factor=2", "transaction.state.log.replication.factor=2"]


@register_case
def check_order_after_topic_recreation():
    """Batch 1 is unresolved on the deleted topic's leader while batch 2 reaches the new topic's leader."""
    with Cluster(2, MIXED_PROPERTIES) as cluster:
        prepare_cluster(cluster)
        move_leader(cluster, "events", 1)
        time.sleep(1)
        timestamp = int(time.time() * 1000)
        assert produce_batch(cluster.base_port + 1, 0, timestamp, b"0") == 0
        if IS_CONTROL:
            move_leader(cluster, "events", 2)
        else:
            admin = AdminClient({"bootstrap.servers": cluster.bootstrap, "log_level": 0})
            admin.delete_topics(["events"])["events"].result()
            admin.create_topics([NewTopic("events", 1, replica_assignment=[[2, 1]])])["events"].result()
        time.sleep(2)
        errors = [produce_batch(cluster.base_port + 2, sequence, timestamp, b"value") for sequence in (2, 1)]
        print(f"errors of sequences 2 and 1={errors}")
        return errors[0] == 0


# MAIN
if len(sys.argv) < 2:
    print("\n".join(CASES))
    sys.exit(0)
try:
    has_bug = CASES[sys.argv[1]]()
except Exception:
    traceback.print_exc()
    sys.exit(2)
print("BUG" if has_bug else "OK")
sys.exit(int(has_bug))
