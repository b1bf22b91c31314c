"""Each case returns (has_bug, verdict). CONTROL=1 leaves its trigger out."""
import socket, struct, sys, traceback
from confluent_kafka.admin import AlterConfigOpType, ConfigEntry, ConfigResource
from cluster import *

CASES = {}


def register_case(function):
    CASES[function.__name__.removeprefix("check_").replace("_", "-")] = function
    return function


def set_topic_config(cluster, topic, key, value):
    admin = AdminClient(cluster.get_client_config())
    resource = ConfigResource("topic", topic, incremental_configs=[
        ConfigEntry(key, value, incremental_operation=AlterConfigOpType.SET)])
    admin.incremental_alter_configs([resource])[resource].result(30)


def write_keyed_records(cluster, topic, records):
    producer = Producer(cluster.get_client_config(acks="all", batch_num_messages=1, enable_idempotence=True))
    errors = []
    for key, value in records:
        producer.produce(topic, value, key, partition=0, on_delivery=lambda error, _: error and errors.append(error))
    if producer.flush(60) or errors:
        raise HarnessError("produce failed: %s" % errors[:1])


def get_partition(cluster, node, topic):
    return cluster.list_topics(node)[topic][0]


@register_case
def check_false_gap_stays_offline():
    """A swap takes a complete copy of a formerly compacted topic for damaged, and the last ISR member does not lead."""
    with Cluster([9], [1, 2], settings={"log.cleaner.backoff.ms": 500}) as cluster:
        first, second = cluster.brokers
        cluster.start_all(broker_kind="stock")
        cluster.create_topic("orders", [[1, 2]], {"min.insync.replicas": "1", "segment.bytes": "1048576",
            "cleanup.policy": "delete" if IS_CONTROL else "compact", "min.cleanable.dirty.ratio": "0.01"})
        write_keyed_records(cluster, "orders", [("first", "first")])
        second.stop_process()
        write_keyed_records(cluster, "orders", [record for index in range(12) for record in (
            ("key%d" % index, ("a%d" % index).ljust(600000)), ("repeated", "r%d" % index))])
        if not IS_CONTROL:
            wait_until(lambda: len(cluster.read_records("orders")) < 18, "compaction")
            set_topic_config(cluster, "orders", "cleanup.policy", "delete")
        second.start_process("stock")
        cluster.wait_until_healthy()
        cluster.create_topic("unrelated", [[1, 2]], {"min.insync.replicas": "1"})
        cluster.write_records("unrelated", "a", 10)
        first.stop_process()
        cluster.write_records("orders", "b", 100)
        second.stop_process()
        second.start_process()
        wait_until(second.is_ready, "broker 2")
        is_leader = poll_until(lambda: get_partition(cluster, second, "orders")[0] == 2, 40)
        print(*second.read_log("ERROR|WARN")[-2:], *cluster.controllers[0].read_log("orders"), sep="\n")
        return not is_leader, "(leader, replicas, isr): %s" % cluster.list_topics(second)


def run_case(arguments):
    if not arguments:
        for name, function in CASES.items():
            print(name)
        return 0
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        has_bug, verdict = CASES[arguments[0]]()
    except Exception as error:
        traceback.print_exc()
        print("HARNESS ERROR: %r" % error)
        return 2
    print(("BUG: " if has_bug else "OK: ") + verdict)
    return int(has_bug)


if __name__ == "__main__":
    sys.exit(run_case(sys.argv[1:]))
