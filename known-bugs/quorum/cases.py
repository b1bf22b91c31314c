"""Each case returns (whether the bug shows, verdict). RELEASE selects towline, previous or a stock version for all nodes."""
import traceback
from harness import *

CASES = {}
RELEASES = [os.environ.get("RELEASE", "towline")] * 9


def register_case(function):
    CASES[function.__name__.removeprefix("check_").replace("_", "-")] = function
    return function


def open_unreachable_listener(port):
    """Returns sockets that fill the backlog of 127.0.0.2:port, so that the kernel drops every later SYN."""
    sockets = [socket.create_server(("127.0.0.2", port), backlog=0)]
    for _ in range(3):
        sockets.append(socket.socket())
        sockets[-1].setblocking(False)
        sockets[-1].connect_ex(("127.0.0.2", port))
    return sockets


class NamedCluster(Cluster):
    def get_internal_address(self, node_id):
        return f"localhost:{self.nodes[node_id].internal_port}"

    def start_with_second_address(self):
        hosts_file = self.directory / "hosts"
        hosts_file.write_text(f"127.0.0.1 localhost {socket.gethostname()}\n" + ("" if IS_CONTROL else "127.0.0.2 localhost\n"))
        self.listeners = [open_unreachable_listener(node.internal_port) for node in self.nodes.values()]
        for node in self.nodes.values():
            node.environment["JAVA_TOOL_OPTIONS"] = f"-Djdk.net.hosts.file={hosts_file}"
        self.start_nodes(*self.controller_ids)
        self.wait_for_quorum(*self.controller_ids)
        self.start_nodes(*self.broker_ids)
        self.wait_for_brokers(*self.broker_ids)


@register_case
def check_rollback_with_bootstrap_features():
    """A 4.0 cluster has transaction.version=0. Towline formats a replaced disk for 4.0, runs, and is rolled back. CONTROL=1 lets 4.0.2 format it."""
    with Cluster(0, 3, releases=["4.0.2"] * 3, format_arguments=["--feature", "transaction.version=0", "--feature", "group.version=0"]) as cluster:
        def read_features(node_id):
            response = cluster.send_request(node_id, "ApiVersions", 4, {"clientSoftwareName": "test", "clientSoftwareVersion": "1"})
            return {row["name"]: row["maxVersionLevel"] for row in response.get("finalizedFeatures", [])}
        cluster.wait_for_quorum(101, 102, 103)
        cluster.commit_retention(1_000_000)
        cluster.format_arguments = os.environ.get("FORMAT_ARGUMENTS", "--release-version 4.0").split()
        if not IS_CONTROL:
            cluster.nodes[103].release = RELEASES[0]
        cluster.replace_disk(103)
        for value, release in enumerate([RELEASES[0], "4.0.2"], 2_000_000):
            cluster.stop_nodes(103)
            cluster.nodes[103].release = release
            cluster.start_nodes(103)
            cluster.commit_retention(value)
            wait_until(lambda: (cluster.get_config(103, "", "log.retention.ms", 4) or [0])[0] == str(value), 60, "node 103 to catch up")
            log(release, read_features(103), "expected:", read_features(101))
        return read_features(103) != read_features(101), f"node 103 has {read_features(103)}, node 101 has {read_features(101)}"


@register_case
def check_crash_with_two_addresses():
    """A broker whose name has two addresses is killed, and both refuse connections. CONTROL=1 gives it one address."""
    with NamedCluster(2, 1, started_ids=[], releases=RELEASES) as cluster:
        hosts_file = cluster.directory / "hosts"
        hosts_file.write_text(f"127.0.0.1 localhost {socket.gethostname()}\n" + ("" if IS_CONTROL else "127.0.0.2 localhost\n"))
        os.environ["JAVA_TOOL_OPTIONS"] = f"-Djdk.net.hosts.file={hosts_file}"
        cluster.start_nodes(101, 1, 2)
        cluster.wait_for_brokers(1, 2)
        time.sleep(4)
        cluster.kill_nodes(2)
        start = time.monotonic()
        wait_until(lambda: cluster.list_brokers(1) == {1}, 30, "the fencing of broker 2")
        delay_seconds = time.monotonic() - start
        cluster.print_log_lines(101, "Fencing|Sharable")
        return delay_seconds > 5, f"broker 2 was fenced after {delay_seconds:.1f} s"


if __name__ == "__main__":
    if len(sys.argv) != 2 or sys.argv[1] not in CASES:
        print("\n".join(CASES))
        sys.exit(0 if len(sys.argv) == 1 else 2)
    try:
        has_bug, verdict = CASES[sys.argv[1]]()
        exit_code, verdict = int(bool(has_bug)), ("BUG: " if has_bug else "OK: ") + verdict
    except Exception as error:
        traceback.print_exc()
        exit_code, verdict = 2, f"HARNESS ERROR: {error!r}"
    print(verdict, flush=True)
    os._exit(exit_code)
