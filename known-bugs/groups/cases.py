"""Each case returns True if the bug shows."""
import concurrent.futures, functools, os, pathlib, select, signal, socket, struct, subprocess, sys, time, traceback
import confluent_kafka as rdkafka
from confluent_kafka.admin import AdminClient, NewTopic
from kafka.record.default_records import DefaultRecordBatchBuilder
import wire
from cluster import Cluster, wait_until

IS_CONTROL = os.environ.get("CONTROL") == "1"
SOURCE_DIRECTORY = pathlib.Path(__file__).parent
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


def create_admin(cluster):
    return AdminClient({"bootstrap.servers": cluster.bootstrap, "log_level": 0})


def encode_request(api, version, correlation_id, **fields):
    schema = wire.load_schema(api + "Request")
    is_flexible = wire.has_version(schema["flexibleVersions"], version)
    frame = struct.pack(">hhih", schema["apiKey"], version, correlation_id, 0) + b"\0" * is_flexible + wire.encode_value(api, schema, fields, version, is_flexible)
    return struct.pack(">i", len(frame)) + frame


for name in ("commit-resolved-before-wait", "lag-after-earlier-quorum-outage"):
    CASES[name] = functools.partial(os.execv, SOURCE_DIRECTORY / "history/run", [str(SOURCE_DIRECTORY / "history/run"), name.replace("-", "_")])


@register_case
def check_two_delayed_heartbeats():
    """Two delayed heartbeats arrive on an abandoned connection while their member revokes a partition. The control sends one."""
    with Cluster(1, [*PROPERTIES, "group.consumer.assignment.interval.ms=0"]) as cluster:
        prepare_cluster(cluster)
        admin = create_admin(cluster)
        admin.create_topics([NewTopic("input", 2, 1)])["input"].result()
        time.sleep(1)
        abandoned = connect_as_java(cluster)
        current, other = connect_as_java(cluster), connect_as_java(cluster)
        send = lambda connection, member_id, epoch, **fields: connection.send_request("ConsumerGroupHeartbeat", 1, GroupId="group", MemberId=member_id, MemberEpoch=epoch, **fields)
        join_group = lambda connection, member_id: send(connection, member_id, 0, RebalanceTimeoutMs=60000, SubscribedTopicNames=["input"], TopicPartitions=[])
        first = join_group(abandoned, "first")
        owned = first["Assignment"]["TopicPartitions"]
        send(current, "first", first["MemberEpoch"], TopicPartitions=owned)
        second = join_group(other, "second")
        send(current, "first", first["MemberEpoch"], TopicPartitions=owned)
        abandoned.socket.sendall(encode_request("ConsumerGroupHeartbeat", 1, 5, GroupId="group", MemberId="first", MemberEpoch=first["MemberEpoch"], TopicPartitions=[]) * (1 if IS_CONTROL else 2))
        time.sleep(float(os.environ.get("CLOSE_DELAY_SECONDS", 0.2)))
        abandoned.close()
        time.sleep(1)
        assignment = send(other, "second", second["MemberEpoch"])["Assignment"]
        print(f"assignment of the second member={assignment} expected=None")
        return bool(assignment and assignment["TopicPartitions"])


def connect_as_java(cluster):
    connection = wire.Connection(cluster.base_port + 1)
    connection.send_request("ApiVersions", 3, ClientSoftwareName="apache-kafka-java", ClientSoftwareVersion="4.4.0")
    time.sleep(0.1)
    return connection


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
