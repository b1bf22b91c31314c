"""Cases for clusters that mix stock and Towline nodes. Each returns (has_bug, verdict)."""
import fcntl, traceback
from harness import *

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


def run_case(name):
    try:
        has_bug, verdict = CASES[name]()
    except Exception as error:
        traceback.print_exc()
        print(f"HARNESS ERROR: {error}")
        return 2
    print(f"{'BUG' if has_bug else 'OK'}: {verdict}")
    return int(has_bug)


if __name__ == "__main__":
    if len(sys.argv) == 2:
        sys.exit(run_case(sys.argv[1]))
    for name, function in CASES.items():
        print(f"{name}: {function.__doc__}")
