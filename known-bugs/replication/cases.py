"""Each case returns (whether the bug shows, verdict)."""
import signal, subprocess, sys, time, traceback
from harness import *

CASES = {}
CASE_TIMEOUT_SECONDS = 400


def register_case(function):
    CASES[function.__name__.removeprefix("check_").replace("_", "-")] = function
    return function


def start_mixed_cluster(cluster, stock_ids):
    for node_id in stock_ids:
        cluster.nodes[node_id].is_stock = True
        cluster.replace_disk(node_id)
    cluster.start_nodes(*cluster.nodes)
    cluster.wait_for_brokers(*cluster.broker_ids)


@register_case
def check_unanswered_expansion_blocks_acks_one():
    """Under a stock controller, a follower dies while its expansion is retried. acks=1 then hangs on the sole leader. CONTROL=1 runs a Towline controller."""
    with Cluster(broker_count=2, uses_proxies=True, started_ids=[]) as cluster:
        start_mixed_cluster(cluster, [] if IS_CONTROL else [101])
        for topic, min_isr in (("strict", 2), ("lenient", 1)):
            cluster.create_topic(1, topic, [[1, 2]], {"min.insync.replicas": min_isr})
            cluster.commit_batch(1, topic, ["first"], timeout_ms=20000)
        cluster.stop_nodes(2)
        cluster.wait_for_state(1, "strict", isr=[1])
        is_proposed = threading.Event()
        cluster.frame_filter = lambda client_id, server_id, api_key, is_request: api_key == 56 and not is_proposed.set()
        cluster.start_nodes(2)
        assert is_proposed.wait(60)
        time.sleep(1)
        cluster.kill_nodes(2)
        wait_until(lambda: cluster.list_brokers(1) == {1}, 40, "the fencing of broker 2")
        time.sleep(25)
        cluster.heal_links()
        time.sleep(40)
        results = {}
        for topic, acks in (("strict", 1), ("lenient", 1), ("lenient", -1)):
            try:
                results[topic, acks] = cluster.produce_batch(1, topic, ["second"], acks=acks)[0]
            except RequestFailure:
                results[topic, acks] = "no response"
        return any(results.values()), f"error codes by (topic, acks), 40 s after the delay ended: {results}; lenient serves {cluster.read_values(1, 'lenient')}"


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
