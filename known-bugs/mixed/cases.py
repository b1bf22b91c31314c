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
