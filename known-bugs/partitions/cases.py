"""Each case returns (has_bug, verdict). CONTROL=1 leaves its trigger out."""
import socket, struct, sys, traceback
from confluent_kafka.admin import AlterConfigOpType, ConfigEntry, ConfigResource
from cluster import *

CASES = {}


def register_case(function):
    CASES[function.__name__.removeprefix("check_").replace("_", "-")] = function
    return function


def encode_string(value):
    return struct.pack(">h", len(value)) + value.encode()


def get_partition(cluster, node, topic):
    return cluster.list_topics(node)[topic][0]


@register_case
def check_alter_configs_ends_expansion():
    """A non-incremental AlterConfigs of the cluster defaults removes the list of expandable topics."""
    with Cluster([9], [1, 2]) as cluster:
        first, second = cluster.brokers
        for node in (cluster.controllers[0], first):
            node.format_directories()
            node.start_process()
        second.format_directories()
        wait_until(first.is_ready, "broker 1")
        admin = AdminClient(cluster.get_client_config())
        admin.create_topics([NewTopic("orders", 1, -1)])["orders"].result(30)
        if not IS_CONTROL:
            entries = {"log.retention.ms": "86400000", "min.insync.replicas": "2"}
            request = (struct.pack(">hhi", 33, 1, 1) + encode_string("test") + struct.pack(">ib", 1, 4) + encode_string("")
                       + struct.pack(">i", len(entries))
                       + b"".join(encode_string(key) + encode_string(value) for key, value in entries.items()) + b"\0")
            with socket.create_connection(("127.0.0.1", first.broker_port), 30) as connection:
                connection.sendall(struct.pack(">i", len(request)) + request)
                log_step("AlterConfigs:", connection.recv(1000))
        second.start_process()
        wait_until(second.is_ready, "broker 2")
        is_expanded = poll_until(lambda: len(get_partition(cluster, first, "orders")[1]) == 2, 20)
        return not is_expanded, str(get_partition(cluster, first, "orders"))


@register_case
def check_expandable_key_breaks_tool():
    """One default topic on one broker stores a key on which kafka-configs 3.9.1 fails, also after a rollback."""
    import cluster as cluster_module
    cluster_module.STOCK_VERSION = "3.9.1"
    with Cluster([1], [1]) as cluster:
        node = cluster.brokers[0]
        node.settings["advertised.listeners"] = "PLAINTEXT://127.0.0.1:%d" % node.broker_port
        node.format_directories(kind="stock")
        node.start_process()
        wait_until(node.is_ready, "node 1")
        admin = AdminClient(cluster.get_client_config())
        admin.create_topics([NewTopic("orders", 1, 1 if IS_CONTROL else -1)])["orders"].result(30)
        node.stop_process()
        node.start_process("stock")
        cluster.wait_until_healthy()
        result = run_stock("configs", "--bootstrap-server", cluster.get_bootstrap(), "--alter", "--entity-type", "brokers",
                           "--entity-default", "--add-config", "log.retention.ms=86400000", check=False)
        return "towline." in result.stdout, "exit code %d: %s" % (result.returncode, result.stdout[:400])


@register_case
def check_quorum_outage_refuses_acks_one():
    """A follower of a two-replica topic has stopped, and then the quorum does. acks=1 should still work."""
    with Cluster([9], [1, 2]) as cluster:
        cluster.start_all()
        cluster.create_topic("orders", [[1, 2]], {"min.insync.replicas": "2"})
        cluster.write_records("orders", "a", 1)
        cluster.brokers[1].stop_process()
        producer = Producer(cluster.get_client_config(acks="1", message_timeout_ms=10000))

        def list_errors():
            errors = []
            producer.produce("orders", "a", partition=0, on_delivery=lambda error, _: error and errors.append(error.name()))
            producer.flush(20)
            return errors

        wait_until(lambda: not list_errors(), "the first record")
        if not IS_CONTROL:
            cluster.controllers[0].stop_process(signal.SIGKILL)
        time.sleep(15)
        errors = list_errors()
        return bool(errors), "errors: %s" % errors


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
