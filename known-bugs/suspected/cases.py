"""Each case returns (whether the bug shows, verdict)."""
import contextlib, signal, subprocess, sys, time, traceback
from harness import *
from proxies import RequestDelayProxy, SetupDelayProxy

CASES = {}
CASE_TIMEOUT_SECONDS = 330
OFFSET_COMMIT, END_TXN = 8, 26
OLD_RETENTION_MS, NEW_RETENTION_MS = 1_000_000, 2_000_000


def register_case(function):
    CASES[function.__name__.removeprefix("check_").replace("_", "-")] = function
    return function


def start_quorum(cluster):
    """Returns the initial voters, the leader first, once all controllers have OLD_RETENTION_MS and have ended their recovery."""
    cluster.wait_for_quorum(*cluster.controller_ids)
    cluster.commit_retention(OLD_RETENTION_MS)
    time.sleep(2)
    leader_id = cluster.wait_for_quorum(*cluster.controller_ids)
    return sorted(cluster.directory_ids or cluster.controller_ids, key=lambda node_id: node_id != leader_id)


def verify_commit(cluster, holder_id):
    """Starts holder_id after an election or 25 s, and returns the result of a case that has committed NEW_RETENTION_MS."""
    log("Leader so far:", (poll_until(cluster.describe_quorum, 25) or {}).get("leaderId"))
    if cluster.nodes[holder_id].process.poll() == -signal.SIGKILL:
        cluster.start_nodes(holder_id)
    if not poll_until(cluster.describe_quorum, 40):
        for node_id in cluster.controller_ids:
            cluster.print_log_lines(node_id, "recovering", 1)
        return False, "the quorum waits, and has elected no outdated log"
    time.sleep(10)
    value = cluster.read_retention(cluster.wait_for_quorum())
    cluster.print_log_lines(holder_id, "runcat|ERROR|Still rec")
    return value != NEW_RETENTION_MS, f"log.retention.ms={value} on the leader, and {NEW_RETENTION_MS} was acknowledged"


@register_case
def check_replaced_and_restored_of_three():
    """Of three voters, one has a new disk, one a restored volume, and one lags: the shorter log is elected. CONTROL=1 restores nothing."""
    with Cluster(broker_count=0, controller_count=3) as cluster:
        first_id, second_id, lagging_id = start_quorum(cluster)
        cluster.copy_volumes(second_id)
        cluster.kill_nodes(lagging_id)
        cluster.commit_retention(NEW_RETENTION_MS)
        cluster.cut_power(first_id, second_id)
        cluster.replace_disk(first_id)
        cluster.restore_volumes(*[] if IS_CONTROL else [second_id])
        cluster.start_nodes(*cluster.controller_ids)
        return verify_commit(cluster, second_id)


def raise_timeout(*_):
    raise RuntimeError(f"The case exceeded CASE_TIMEOUT_SECONDS={CASE_TIMEOUT_SECONDS}")


if __name__ == "__main__":
    if len(sys.argv) != 2 or sys.argv[1] not in CASES:
        for name, case in CASES.items():
            print(f"{name}: {case.__doc__.splitlines()[0]}")
        sys.exit(0 if len(sys.argv) == 1 else 2)
    signal.signal(signal.SIGALRM, raise_timeout)
    signal.alarm(CASE_TIMEOUT_SECONDS)
    try:
        has_bug, verdict = CASES[sys.argv[1]]()
        exit_code, verdict = int(bool(has_bug)), ("BUG: " if has_bug else "OK: ") + verdict
    except Exception as error:
        traceback.print_exc()
        exit_code, verdict = 2, f"HARNESS ERROR: {error!r}"
    print(verdict, flush=True)
    os._exit(exit_code)
