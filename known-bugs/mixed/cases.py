"""Cases for clusters of stock nodes, Towline nodes or both. Each returns (has_bug, description)."""
import contextlib, fcntl, traceback
from harness import *
from tiered import *
from voters import *

CASES = {}


def register_case(function):
    CASES[function.__name__.removeprefix("check_").replace("_", "-")] = function
    return function


def get_release(default):
    return os.environ.get("RELEASE", default)


@register_case
def check_inherited_reassignment():
    """A reassignment that stock retargeted stays open under a Towline controller, although every replica is in sync."""
    release = get_release("4.4.0")
    with Cluster(release, [release, TOWLINE, TOWLINE], [TOWLINE] * 3) as cluster:
        cluster.transfer_quorum(102 if IS_CONTROL else 101)
        cluster.create_topic(1, "orders", [[1]] * 3)
        cluster.commit_batch(1, "orders", ["a"])
        cluster.stop_nodes(2)
        targets = [[3], [1], [1, 2]]
        for partition, last_target in enumerate(targets):
            log("Error codes:", [cluster.reassign_partition(1, "orders", target, partition) for target in ([2], last_target)])
        cluster.start_nodes(2)
        cluster.wait_for_brokers(1, 2, 3)
        wait_until(lambda: all(len(row["isr"]) == len(row["replicas"]) for row in cluster.describe_topic(1, "orders")), 40, "full ISRs")
        cluster.transfer_quorum(102)
        poll_until(lambda: not cluster.list_reassignments(1), 20)
        replicas = [row["replicas"] for row in cluster.describe_topic(1, "orders")]
        return replicas != targets, f"targets {targets}, replicas {replicas}, open {cluster.list_reassignments(1)}"


COMPACTED = {"cleanup.policy": "compact", "segment.ms": 300, "min.cleanable.dirty.ratio": 0.01, "delete.retention.ms": 1000, "min.insync.replicas": 1}
FAST_CLEANER = ["log.cleaner.backoff.ms=200", "log.retention.check.interval.ms=200", "log.initial.task.delay.ms=100"]


def write_until(cluster, broker_id, condition, description):
    def try_once():
        cluster.commit_batch(broker_id, "orders", ["filler"])
        time.sleep(0.4)
        return condition(cluster.read_partition(broker_id, "orders"))
    wait_until(try_once, 80, description)


@register_case
def check_stock_follower_keeps_deleted_key():
    """A stock follower that is down while its stock leader expires a tombstone keeps the deleted key after its swap."""
    release = get_release("4.4.0")
    with Cluster(release, [TOWLINE], [release, release], properties=FAST_CLEANER) as cluster:
        cluster.create_topic(1, "orders", [[1, 2]], COMPACTED)
        cluster.commit_batch(1, "orders", [("deleted", "value")])
        if not IS_CONTROL:
            cluster.stop_nodes(2)
        cluster.commit_batch(1, "orders", [("deleted", None)])
        write_until(cluster, 1, lambda rows: all(row[1] != "deleted" for row in rows), "the tombstone's removal")
        cluster.start_nodes(2)
        cluster.wait_for_state(1, "orders", isr=[1, 2], timeout_seconds=90)
        cluster.swap_node(2, TOWLINE)
        cluster.wait_for_brokers(1, 2)
        cluster.wait_for_state(1, "orders", isr=[1, 2], timeout_seconds=90)
        cluster.stop_nodes(1)
        cluster.wait_for_state(2, "orders", leader=2)
        values = {row[1]: row[2] for row in wait_until(lambda: cluster.read_partition(2, "orders"), 10, "records")}
        return values.get("deleted") is not None, f"the swapped replica has {values}"


RELEASE = get_release("4.4.0")
METADATA = "__cluster_metadata-0"


def back_up_controller(cluster):
    cluster.stop_nodes(101)
    shutil.copytree(cluster.nodes[101].log_directories[0], cluster.directory / "backup")
    cluster.start_nodes(101)
    wait_until(cluster.find_quorum_leader, 40, "a quorum leader")


def restore_controller(cluster):
    """Follows "Backup and restore" and steps 1 to 4 of "Lost majority" in docs/operations/recovery.md, for a quorum of one."""
    cluster.kill_nodes(101)
    directory = cluster.nodes[101].log_directories[0]
    shutil.rmtree(directory)
    shutil.copytree(cluster.directory / "backup", directory)
    result = cluster.run_towline("quorum", "recover", "--execute", "--trust-clock", node_id=101)
    assert result.returncode == 0, result.stdout
    cluster.start_nodes(101)


def restart_without_metadata(cluster, *broker_ids):
    """Step 5 of "Lost majority"."""
    for broker_id in broker_ids:
        node = cluster.nodes[broker_id]
        if node.kind == TOWLINE:
            node.process.wait(60)
        cluster.kill_nodes(broker_id)
        shutil.rmtree(node.log_directories[0] / METADATA)
        cluster.start_nodes(broker_id)


def add_partition(cluster, topic, count, replicas):
    assignments = replicas and [{"brokerIds": replicas}]
    result = cluster.send_request(1, "CreatePartitions", 2, {"timeoutMs": 10000, "validateOnly": False, "topics": [{"name": topic, "count": count, "assignments": assignments}]})["results"][0]
    assert result["errorCode"] == 0, result


def move_leader(cluster, topic, replicas, partition=0):
    assert cluster.reassign_partition(1, topic, replicas, partition) == 0
    wait_until(lambda: cluster.elect_leader(1, topic, partition) in (0, 84), 30, "a preferred election")
    cluster.wait_for_state(replicas[0], topic, partition, leader=replicas[0])


@register_case
def check_partition_added_again_under_stock():
    """After a restore and a swap back, a stock controller adds a lost partition again while one of its former replicas is down."""
    with Cluster(RELEASE, [TOWLINE], [TOWLINE] * 4, properties=["min.insync.replicas=2"]) as cluster:
        cluster.create_topic(1, "orders", [[1, 2, 4]])
        back_up_controller(cluster)
        add_partition(cluster, "orders", 2, [1, 2, 3])
        for index in range(10):
            cluster.commit_batch(1, "orders", [f"old{index}"], 1)
        cluster.kill_nodes(101)
        cluster.kill_nodes(3)
        restore_controller(cluster)
        restart_without_metadata(cluster, 1, 2, 4)
        cluster.wait_for_brokers(1, 2, 4)
        cluster.wait_for_state(1, "orders", isr=[1, 2, 4])
        wait_until(lambda: cluster.list_brokers(1) == {1, 2, 4}, 30, "the fencing of broker 3")
        cluster.swap_node(101, TOWLINE if IS_CONTROL else RELEASE)
        wait_until(cluster.find_quorum_leader, 60, "a quorum leader")
        add_partition(cluster, "orders", 2, [1, 2, 3])
        log("added again:", wait_until(lambda: cluster.describe_topic(1, "orders")[1:], 10, "the partition"))
        expected = [(cluster.commit_batch(1, "orders", [f"new{index}"], 1), f"new{index}") for index in range(20)]
        restart_without_metadata(cluster, 3)
        cluster.wait_for_state(1, "orders", 1, isr=[1, 2, 3])
        move_leader(cluster, "orders", [3, 1, 2], 1)
        found = wait_until(lambda: [(offset, value) for offset, _, value in cluster.read_partition(3, "orders", 1)], 20, "records")
        return found != expected, f"broker 3 serves {found}, expected {expected}"


@register_case
def check_restore_reverts_retention_on_stock():
    """The backup has a shorter retention than the topic had at the failure, and a stock broker applies it."""
    with Cluster(RELEASE, [TOWLINE], [TOWLINE if IS_CONTROL else RELEASE], properties=[*FAST_CLEANER, "min.insync.replicas=1"]) as cluster:
        cluster.create_topic(1, "orders", [[1]], {"retention.ms": 5000})
        back_up_controller(cluster)
        assert cluster.set_configs(1, "orders", {"retention.ms": -1})[0] == 0
        cluster.commit_batch(1, "orders", ["a"])
        restore_controller(cluster)
        restart_without_metadata(cluster, 1)
        cluster.wait_for_brokers(1)
        cluster.commit_batch(1, "orders", ["b"])
        is_deleted = poll_until(lambda: cluster.fetch_partition(1, "orders", 2)["logStartOffset"] > 0, 20)
        return bool(is_deleted), f"records were deleted: {bool(is_deleted)}"


def encode_transactional_batch(values, producer_id, producer_epoch):
    batch = bytearray(encode_batch(values, producer_id, producer_epoch, sequence=0))
    batch[22] |= 0x10
    crc = 0xFFFFFFFF
    for byte in batch[21:]:
        crc = CRC_TABLE[(crc ^ byte) & 255] ^ crc >> 8
    struct.pack_into(">I", batch, 17, crc ^ 0xFFFFFFFF)
    return bytes(batch)


@register_case
def check_stock_coordinator_loads_uncommitted_abort():
    """A stock coordinator sends the markers of an abort that the next election truncates, and the commit then succeeds (KAFKA-21349)."""
    release, topic = get_release("4.4.0"), "__transaction_state"
    # The timeouts keep the paused broker 3 unfenced and in the ISR.
    properties = ["transaction.state.log.num.partitions=1", "auto.leader.rebalance.enable=false", "broker.session.timeout.ms=90000", "replica.lag.time.max.ms=90000"]
    with Cluster(release, [TOWLINE], [release, release, release, TOWLINE], properties=properties) as cluster:
        def move_coordinator(replicas):
            cluster.reassign_partition(4, topic, replicas)
            cluster.wait_for_state(4, topic, replicas=replicas, isr=[1, 2, 3])
            cluster.elect_leader(4, topic)
            cluster.wait_for_state(4, topic, leader=replicas[0])

        def send_until_loaded(broker_id, api, version, body):
            """Repeats the request after COORDINATOR_LOAD_IN_PROGRESS, COORDINATOR_NOT_AVAILABLE and NOT_COORDINATOR."""
            return wait_until(lambda: (response := cluster.send_request(broker_id, api, version, body))["errorCode"] not in (14, 15, 16) and response, 30, api)

        def fetch_committed():
            return cluster.send_request(4, "Fetch", 4, {"replicaId": -1, "maxWaitMs": 0, "minBytes": 0, "maxBytes": 1 << 20, "isolationLevel": 1, "topics": [
                {"topic": "orders", "partitions": [{"partition": 0, "fetchOffset": 0, "partitionMaxBytes": 1 << 20}]}]})["responses"][0]["partitions"][0]

        cluster.create_topic(4, "orders", [[4]])
        send_until_loaded(4, "FindCoordinator", 2, {"key": "writer", "keyType": 1})
        move_coordinator([1, 2, 3])
        start_request = {"transactionalId": "writer", "transactionTimeoutMs": 300000}
        identity = send_until_loaded(1, "InitProducerId", 1, start_request)
        producer = {"transactionalId": "writer", "producerId": identity["producerId"], "producerEpoch": identity["producerEpoch"]}
        cluster.send_request(1, "AddPartitionsToTxn", 1, {"v3AndBelowTransactionalId": "writer", "v3AndBelowProducerId": identity["producerId"],
                             "v3AndBelowProducerEpoch": identity["producerEpoch"], "v3AndBelowTopics": [{"name": "orders", "partitions": [0]}]})
        records = base64.b64encode(encode_transactional_batch(["a"], identity["producerId"], identity["producerEpoch"])).decode()
        request = {"transactionalId": "writer", "acks": -1, "timeoutMs": 5000, "topicData": [{"name": "orders", "partitionData": [{"index": 0, "records": records}]}]}
        wait_until(lambda: cluster.send_request(4, "Produce", 9, request)["responses"][0]["partitionResponses"][0]["errorCode"] == 0, 20, "the record")

        cluster.signal_nodes(signal.SIGSTOP, 3)
        # The last Fetch of broker 3 must end before the abort is written.
        time.sleep(2)
        if not IS_CONTROL:
            # A second instance starts to abort the transaction, and gives up since broker 3 does not acknowledge that.
            poll_until(lambda: cluster.send_request(1, "InitProducerId", 1, start_request, timeout_ms=2000), 0.1)
        move_coordinator([2, 1, 3])
        poll_until(lambda: fetch_committed()["lastStableOffset"] > 0, 10)
        move_coordinator([3, 1, 2])
        cluster.wait_for_state(2, topic, leader=3)
        cluster.signal_nodes(signal.SIGCONT, 3)

        error_code = send_until_loaded(3, "EndTxn", 1, producer | {"committed": True})["errorCode"]
        result = wait_until(lambda: (result := fetch_committed())["lastStableOffset"] > 0 and result, 20, "a marker")
        return error_code == 0 and bool(result["abortedTransactions"]), f"the commit has error_code={error_code}, and the aborted ranges are {result['abortedTransactions']}"


SHORT_SESSIONS = ["broker.session.timeout.ms=4000", "broker.heartbeat.interval.ms=500", "auto.leader.rebalance.enable=false"]


def delete_records(cluster, offset):
    result = cluster.send_request(1, "DeleteRecords", 1, {"timeoutMs": 10000, "topics": [
        {"name": "orders", "partitions": [{"partitionIndex": 0, "offset": offset}]}]})["topics"][0]["partitions"][0]
    assert (result["errorCode"], result["lowWatermark"]) == (0, offset), result


def restart_both_brokers(cluster):
    cluster.start_nodes(1, 2)
    cluster.wait_for_brokers(1, 2)
    cluster.wait_for_state(1, "orders", isr=[1, 2])


@register_case
def check_stock_leader_forgets_deletion():
    """A stock leader is killed before it checkpoints the start offset of a DeleteRecords, and leads again. CONTROL=1 stops it cleanly."""
    # The delay only keeps the periodic checkpoint from preceding the kill.
    with Cluster(RELEASE, [TOWLINE], [RELEASE, TOWLINE], properties=[*SHORT_SESSIONS, "log.initial.task.delay.ms=3600000"]) as cluster:
        cluster.create_topic(1, "orders", [[1, 2]], {"min.insync.replicas": 1})
        cluster.commit_batch(1, "orders", ["deleted"] * 3)
        delete_records(cluster, 3)
        cluster.stop_nodes(2)
        cluster.commit_batch(1, "orders", ["kept"])
        cluster.kill_nodes(1, signal_number=signal.SIGTERM if IS_CONTROL else signal.SIGKILL)
        restart_both_brokers(cluster)
        result = wait_until(lambda: (result := cluster.fetch_partition(1, "orders", 3))["errorCode"] == 0 and result, 20, "a Fetch response")
        return result["logStartOffset"] == 0, f"the start offset is {result['logStartOffset']}, expected 3"


@register_case
def check_retry_after_restart_of_emptied_log():
    """The stock leader of an emptied log restarts, and a new copy of that log gets the retry of a deleted batch. CONTROL=1 omits the restart."""
    with Cluster(RELEASE, [TOWLINE], [RELEASE, TOWLINE], properties=SHORT_SESSIONS) as cluster:
        cluster.create_topic(1, "orders", [[1, 2]], {"min.insync.replicas": 1})
        batch = encode_batch(["unanswered"], cluster.create_producer_id(1), 0, 0)
        cluster.commit_batch(1, "orders", batch)
        delete_records(cluster, 1)
        cluster.stop_nodes(2)
        cluster.wait_for_state(1, "orders", isr=[1])
        if not IS_CONTROL:
            cluster.stop_nodes(1)
        shutil.rmtree(cluster.nodes[2].log_directories[0] / "orders-0")
        restart_both_brokers(cluster)
        move_leader(cluster, "orders", [2, 1])
        result = wait_until(lambda: (result := cluster.produce_batch(2, "orders", batch))[0] not in (3, 6, 19) and result, 20, "a Produce response")
        return result == (0, 1), f"the retry of the batch at offset 0 got (error code, offset) {result}"


def create_isolable_cluster(kind):
    """Broker 1 runs Towline, and broker 2 has the given kind."""
    return Cluster(RELEASE, [TOWLINE], [TOWLINE, kind], properties=SHORT_SESSIONS, uses_proxies=True)


def isolate_leader(cluster):
    """Commits offset 0 on leader 2, isolates it from the other nodes and waits for the election of broker 1. Clients still reach broker 2."""
    cluster.create_topic(1, "orders", [[2, 1]], {"min.insync.replicas": 1})
    cluster.commit_batch(2, "orders", ["shared"])
    cluster.frame_filter = lambda client_id, server_id, *_: 2 in (client_id, server_id)
    cluster.wait_for_state(1, "orders", leader=1)
    wait_until(lambda: cluster.list_brokers(1) == {1}, 45, "the fencing of broker 2")


@register_case
def check_stock_leader_lists_outdated_end():
    """An isolated former stock leader lists an end offset below an acknowledged record, and below its successor's. CONTROL=1 isolates Towline."""
    with create_isolable_cluster(TOWLINE if IS_CONTROL else RELEASE) as cluster:
        def list_end_offset(broker_id):
            result = cluster.send_request(broker_id, "ListOffsets", 5, {"replicaId": -1, "isolationLevel": 0, "topics": [
                {"name": "orders", "partitions": [{"partitionIndex": 0, "currentLeaderEpoch": -1, "timestamp": -1}]}]}, 20000)["topics"][0]["partitions"][0]
            return result["errorCode"], result["offset"]

        isolate_leader(cluster)
        cluster.commit_batch(1, "orders", ["acknowledged"])
        wait_until(lambda: list_end_offset(1) == (0, 2), 20, "the end offset 2 on the successor")
        result = list_end_offset(2)
        return result == (0, 1), f"after the successor listed the end offset 2, broker 2 listed (error code, offset) {result}"


@register_case
def check_stock_leader_redelivers_accepted_record():
    """An isolated former stock leader delivers a record that a share group has accepted through its successor. CONTROL=1 isolates Towline."""
    with Cluster(RELEASE, [TOWLINE], [TOWLINE, TOWLINE if IS_CONTROL else RELEASE], properties=SHORT_SESSIONS, uses_proxies=True) as cluster, \
            contextlib.ExitStack() as consumers:
        def start_consumer():
            process = subprocess.Popen([*cluster.java_command, "org.apache.kafka.tools.consumer.ConsoleShareConsumer", "--bootstrap-server", cluster.get_address(1),
                                        "--topic", "jobs", "--group", "workers"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
            consumers.callback(process.kill)
            return process

        def get_lag():
            response = cluster.send_request(1, "DescribeShareGroupOffsets", 1, {"groups": [{"groupId": "workers", "topics": [{"topicName": "jobs", "partitions": [0]}]}]})
            return response["groups"][0]["topics"][0]["partitions"][0]["lag"]

        for topic in ("__consumer_offsets", "__share_group_state"):
            cluster.create_topic(1, topic, [[1]] * 50, {"min.insync.replicas": 1})
        cluster.create_topic(1, "jobs", [[2, 1]], {"min.insync.replicas": 1})
        cluster.commit_batch(2, "jobs", ["first"])
        topic_id = cluster.send_request(1, "Metadata", 12, {"topics": [{"name": "jobs", "topicId": "A" * 22}], "allowAutoTopicCreation": False,
                                                            "includeTopicAuthorizedOperations": False})["topics"][0]["topicId"]
        reset = {"groupId": "workers", "topics": [{"topicName": "jobs", "partitions": [{"partitionIndex": 0, "startOffset": 0}]}]}
        wait_until(lambda: (response := cluster.send_request(1, "AlterShareGroupOffsets", 0, reset, 30000))["errorCode"] == 0
                   and response["responses"][0]["partitions"][0]["errorCode"] == 0, 60, "the reset")
        consumer = start_consumer()
        wait_until(lambda: get_lag() == 0, 60, "the first acceptance")
        # Stock unloads a partition without a session. The paused consumer's last fetch can acquire one more batch.
        consumer.send_signal(signal.SIGSTOP)
        cluster.commit_batch(2, "jobs", ["prefetched"])
        time.sleep(2)
        cluster.commit_batch(2, "jobs", ["second"])
        cluster.frame_filter = lambda client_id, server_id, *_: 2 in (client_id, server_id)
        cluster.wait_for_state(1, "jobs", leader=1)
        wait_until(lambda: cluster.list_brokers(1) == {1}, 45, "the fencing of broker 2")
        start_consumer()
        wait_until(lambda: get_lag() == 0, 60, "the second acceptance")
        response = cluster.send_request(2, "ShareFetch", 1, {
            "groupId": "workers", "memberId": "A" * 21 + "Q", "shareSessionEpoch": 0, "maxWaitMs": 2000, "minBytes": 1, "maxBytes": 1 << 20, "maxRecords": 500, "batchSize": 500,
            "forgottenTopicsData": [], "topics": [{"topicId": topic_id, "partitions": [{"partitionIndex": 0, "acknowledgementBatches": []}]}]}, 40000)
        ranges = [row for topic in response["responses"] for partition in topic["partitions"] for row in partition["acquiredRecords"]]
        return bool(ranges), f"the group has accepted every record, and broker 2 delivered {ranges}"


@register_case
def check_stock_follower_keeps_deleted_divergence():
    """A stock replica confirms the retry of its diverged batch, whose offset the next stock leader reused and deleted. CONTROL=1 makes that leader Towline."""
    with Cluster(RELEASE, [TOWLINE], [TOWLINE if IS_CONTROL else RELEASE, RELEASE], properties=SHORT_SESSIONS, uses_proxies=True) as cluster:
        batch = encode_batch(["retried"], cluster.create_producer_id(1), 0, 0)
        isolate_leader(cluster)
        result = cluster.produce_batch(2, "orders", batch, timeout_ms=500)
        assert result[0] == 7, f"Expected REQUEST_TIMED_OUT, and got (error code, offset) {result}"
        cluster.commit_batch(1, "orders", ["deleted"])
        cluster.commit_batch(1, "orders", ["kept"])
        delete_records(cluster, 2)
        cluster.heal_links()
        cluster.wait_for_state(1, "orders", isr=[1, 2])
        move_leader(cluster, "orders", [2, 1])
        offset = cluster.commit_batch(2, "orders", batch)
        values = [value for _, _, value in cluster.read_partition(2, "orders", offset=2)]
        return "retried" not in values, f"the retry was confirmed at offset {offset}, and the log has {values} from offset 2"


@register_case
def check_stock_leader_confirms_aborted_sequence():
    """A stock leader confirms, and does not store, a batch with an aborted batch's sequence, as librdkafka sends it. CONTROL=1 lets Towline lead."""
    properties = [f"transaction.state.log.{key}=1" for key in ("num.partitions", "replication.factor", "min.isr")]
    with Cluster(RELEASE, [TOWLINE], [TOWLINE if IS_CONTROL else RELEASE], properties=properties) as cluster:
        def send_until_accepted(api, body):
            return wait_until(lambda: (response := cluster.send_request(1, api, 1, body))["errorCode"] == 0 and response, 60, api)

        cluster.create_topic(1, "orders", [[1]], {"min.insync.replicas": 1})
        cluster.commit_batch(1, "orders", ["plain"])
        send_until_accepted("FindCoordinator", {"key": "writer", "keyType": 1})
        identity = send_until_accepted("InitProducerId", {"transactionalId": "writer", "transactionTimeoutMs": 300000})
        producer_id, producer_epoch = identity["producerId"], identity["producerEpoch"]
        add_request = {"v3AndBelowTransactionalId": "writer", "v3AndBelowProducerId": producer_id, "v3AndBelowProducerEpoch": producer_epoch,
                       "v3AndBelowTopics": [{"name": "orders", "partitions": [0]}]}
        for value in ("aborted", "committed"):
            wait_until(lambda: cluster.send_request(1, "AddPartitionsToTxn", 1, add_request)["resultsByTopicV3AndBelow"][0]["resultsByPartition"][0]["partitionErrorCode"] == 0,
                       30, "AddPartitionsToTxn")
            records = base64.b64encode(encode_transactional_batch([value], producer_id, producer_epoch)).decode()
            result = cluster.send_request(1, "Produce", 9, {"transactionalId": "writer", "acks": -1, "timeoutMs": 5000, "topicData": [
                {"name": "orders", "partitionData": [{"index": 0, "records": records}]}]})["responses"][0]["partitionResponses"][0]
            if value == "committed" and result["errorCode"] == 45:
                return False, "the reused sequence got OUT_OF_ORDER_SEQUENCE_NUMBER"
            assert result["errorCode"] == 0, result
            send_until_accepted("EndTxn", {"transactionalId": "writer", "producerId": producer_id, "producerEpoch": producer_epoch, "committed": value == "committed"})
        is_stored = any(value == "committed" for _, _, value in cluster.read_partition(1, "orders"))
        return not is_stored, f"the committed record was confirmed at offset {result['baseOffset']}, and is_stored={is_stored}"


@register_case
def check_stock_discards_remote_snapshot():
    """A stock replica starts from a stock leader's upload, inside an aborted transaction. CONTROL=1 lets Towline upload."""
    with start_tiered_cluster(RELEASE, [TOWLINE if IS_CONTROL else RELEASE, RELEASE]) as (cluster, _):
        def send_until_accepted(api, body):
            return wait_until(lambda: next((response for broker_id in (1, 2) if (response := cluster.send_request(broker_id, api, 1, body))["errorCode"] == 0), None), 60, api)

        cluster.create_topic(1, "orders", [[1]], TOPIC_CONFIGS)
        coordinator_id = send_until_accepted("FindCoordinator", {"key": "writer", "keyType": 1})["nodeId"]
        identity = send_until_accepted("InitProducerId", {"transactionalId": "writer", "transactionTimeoutMs": 300000})
        cluster.send_request(coordinator_id, "AddPartitionsToTxn", 1, {"v3AndBelowTransactionalId": "writer", "v3AndBelowProducerId": identity["producerId"],
                             "v3AndBelowProducerEpoch": identity["producerEpoch"], "v3AndBelowTopics": [{"name": "orders", "partitions": [0]}]})
        records = base64.b64encode(encode_transactional_batch([pad_value("aborted")], identity["producerId"], identity["producerEpoch"])).decode()
        request = {"transactionalId": "writer", "acks": -1, "timeoutMs": 5000, "topicData": [{"name": "orders", "partitionData": [{"index": 0, "records": records}]}]}
        wait_until(lambda: cluster.send_request(1, "Produce", 9, request)["responses"][0]["partitionResponses"][0]["errorCode"] == 0, 20, "the record")
        cluster.commit_batch(1, "orders", [pad_value("plain", 2)])
        send_until_accepted("EndTxn", {"transactionalId": "writer", "producerId": identity["producerId"], "producerEpoch": identity["producerEpoch"], "committed": False})
        wait_for_offset(cluster, 1, EARLIEST_LOCAL, 1)
        assert cluster.reassign_partition(1, "orders", [2]) == 0
        cluster.wait_for_state(2, "orders", leader=2, replicas=[2])
        wait_for_offset(cluster, 2, LATEST_TIERED, 0)
        request = {"replicaId": -1, "maxWaitMs": 0, "minBytes": 0, "maxBytes": 1 << 20, "isolationLevel": 1,
                   "topics": [{"topic": "orders", "partitions": [{"partition": 0, "fetchOffset": 0, "partitionMaxBytes": 1 << 20}]}]}
        result = wait_until(lambda: (result := cluster.send_request(2, "Fetch", 4, request)["responses"][0]["partitions"][0])["records"] and result, 30, "records")
        return not result["abortedTransactions"], f"the aborted record at offset 0 came with the aborted transactions {result['abortedTransactions']}"


@register_case
def check_stock_reads_discarded_lineage():
    """A stock leader rolls a segment where its unclean election cuts an uploaded one. CONTROL=1 rolls one record later."""
    with start_tiered_cluster(RELEASE, [TOWLINE, RELEASE]) as (cluster, _):
        cluster.create_topic(1, "orders", [[1, 2]], TOPIC_CONFIGS)
        wait_until(lambda: cluster.reassign_partition(1, "__remote_log_metadata", [1]) == 0, 60, "the metadata topic")
        cluster.wait_for_state(1, "__remote_log_metadata", replicas=[1])
        cluster.commit_batch(1, "orders", [pad_value("shared", 2)])
        cluster.stop_nodes(2)
        cluster.wait_for_state(1, "orders", isr=[1])
        for _ in range(2):
            cluster.commit_batch(1, "orders", [pad_value("discarded", 2)])
        wait_for_offset(cluster, 1, EARLIEST_LOCAL, 2)
        cluster.stop_nodes(1)
        cluster.start_nodes(2)
        wait_until(lambda: cluster.elect_leader(2, "orders", is_unclean=True) in (0, 84), 90, "an unclean election")
        cluster.start_nodes(1)
        for batches_per_segment in (2 if IS_CONTROL else 1, 1, 1):
            cluster.commit_batch(2, "orders", [pad_value("acknowledged", batches_per_segment)])
        wait_for_offset(cluster, 2, EARLIEST_LOCAL, 3)
        names, error_code = read_names(cluster, 2, 0)
        assert error_code == 0, error_code
        return "discarded" in names.values(), f"a Fetch at offset 0 returned {names}"


@register_case
def check_stock_skips_uploads_after_enabling_again():
    """A stock leader deletes local records whose copies were deleted before tiering was enabled again. CONTROL=1 keeps it enabled."""
    with start_tiered_cluster(RELEASE, [RELEASE]) as (cluster, store):
        cluster.create_topic(1, "orders", [[1]], TOPIC_CONFIGS | {"local.retention.bytes": 100 * SEGMENT_BYTES})
        for name in ("first", "second"):
            cluster.commit_batch(1, "orders", [pad_value(name)])
        wait_for_offset(cluster, 1, LATEST_TIERED, 0)
        if not IS_CONTROL:
            assert cluster.set_configs(1, "orders", {"remote.storage.enable": "false", "remote.log.delete.on.disable": "true"})[0] == 0
            wait_until(lambda: not (store / "orders").exists(), 60, "the deletion of the objects")
        assert cluster.set_configs(1, "orders", TOPIC_CONFIGS)[0] == 0
        cluster.commit_batch(1, "orders", [pad_value("third")])
        wait_for_offset(cluster, 1, EARLIEST_LOCAL, 2)
        names, error_code = read_names(cluster, 1, 0)
        return names.get(0) != "first", f"a Fetch at offset 0 returned {names} and error_code={error_code}"


@register_case
def check_stock_lookup_skips_remote_records():
    """DeleteRecords removes a remote segment's greatest timestamp, and a stock leader's lookup skips the later remote segments. CONTROL=1 removes a lower one."""
    with start_tiered_cluster(RELEASE, [RELEASE]) as (cluster, _):
        cluster.create_topic(1, "orders", [[1]], TOPIC_CONFIGS)
        base_ms = int(time.time() * 1000) - 100_000
        for delta_ms in (10 if IS_CONTROL else 90, 11, 50, 51, 60, 61, 70, 71):
            cluster.commit_batch(1, "orders", encode_batch([pad_value("record", 2)], timestamp_ms=base_ms + delta_ms))
        wait_for_offset(cluster, 1, EARLIEST_LOCAL, 4)
        request = {"timeoutMs": 8000, "topics": [{"name": "orders", "partitions": [{"partitionIndex": 0, "offset": 1}]}]}
        assert cluster.send_request(1, "DeleteRecords", 1, request)["topics"][0]["partitions"][0]["errorCode"] == 0
        offset = list_offset(cluster, 1, base_ms + 50)
        assert offset >= 0
        return offset != 2, f"the lookup of offset 2's timestamp returned offset={offset}"


@register_case
def check_replaced_and_restored_of_three():
    """Of three voters, one has a new disk, one a restored volume, and one lags: the shorter log is elected. CONTROL=1 restores nothing."""
    with Cluster(RELEASE if IS_STOCK else TOWLINE, [TOWLINE] * 3, []) as cluster:
        wait_for_voters(cluster)
        commit_retention(cluster, OLD_RETENTION_MS)
        time.sleep(2)
        leader_id = wait_for_voters(cluster)
        restored_id, lagging_id = [node_id for node_id in cluster.controller_ids if node_id != leader_id]
        copy_volume(cluster, restored_id)
        cluster.kill_nodes(lagging_id)
        commit_retention(cluster, NEW_RETENTION_MS)
        cut_power(cluster, leader_id, restored_id)
        shutil.rmtree(cluster.nodes[leader_id].log_directories[0])
        cluster.format_node(leader_id)
        if not IS_CONTROL:
            restore_volume(cluster, restored_id)
        cluster.start_nodes(*cluster.controller_ids)
        if not poll_until(cluster.find_quorum_leader, 65):
            return False, "the quorum waits, and has elected no outdated log"
        time.sleep(10)
        value = read_retention(cluster)
        return value != NEW_RETENTION_MS, f"log.retention.ms={value} on the leader, and {NEW_RETENTION_MS} was acknowledged"


def run_case(name):
    try:
        has_bug, description = CASES[name]()
    except Exception as error:
        traceback.print_exc()
        print(f"HARNESS ERROR: {error}")
        return 2
    print(f"{'BUG' if has_bug else 'OK'}: {description}")
    return int(has_bug)


if __name__ == "__main__":
    if len(sys.argv) == 2:
        sys.exit(run_case(sys.argv[1]))
    for name, function in CASES.items():
        print(f"{name}: {function.__doc__}")
