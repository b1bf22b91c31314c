"""Each case returns (whether the bug shows, verdict)."""
import signal, subprocess, sys, time, traceback
from harness import *

CASES = {}


def register_case(function):
    CASES[function.__name__.removeprefix("check_").replace("_", "-")] = function
    return function


def enter_mount_namespace():
    if not os.environ.get("IN_MOUNT_NAMESPACE"):
        os.execvpe("unshare", ["unshare", "--mount", *["--map-root-user"] * bool(os.getuid()), sys.executable, *sys.argv], os.environ | {"IN_MOUNT_NAMESPACE": "1"})


def find_partition_in_directory(cluster, broker_id, topic, partition_count, directory):
    return wait_until(lambda: [index for index in range(partition_count) if cluster.find_directory(broker_id, topic, index) == directory], 20, "the replicas")[0]


@register_case
def check_upgrade_omits_directories():
    """After a metadata.version upgrade from below 3.7-IV2, a broker does not register its directories, so one full disk ends it."""
    enter_mount_namespace()
    cluster = Cluster(directory_count=2, format_arguments=["--release-version", "4.0" if IS_CONTROL else "3.6"])
    directory = cluster.nodes[1].log_directories[1]
    directory.mkdir(parents=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=300m", "tmpfs", directory], check=True)
    with cluster:
        try:
            log("Upgrade to 4.0-IV3:", wait_until(lambda: (result := cluster.set_feature(2, "metadata.version", 25))[0] == 0 and result, 20, "the upgrade"))
            cluster.create_topic(1, "orders", [[1, 2, 3]] * 2)
            partition = find_partition_in_directory(cluster, 1, "orders", 2, directory)
            time.sleep(2)
            subprocess.run(["dd", "if=/dev/zero", f"of={directory}/filler", "bs=64k", "count=5000"], capture_output=True)
            start_time = time.monotonic()
            cluster.produce_batch(1, "orders", [("key", "x" * 500000)], partition)
            cluster.wait_for_state(2, "orders", partition, leader=2)
            duration = time.monotonic() - start_time
            time.sleep(2)
            exit_code = cluster.nodes[1].process.poll()
            return exit_code is not None, f"the partition had another leader after {duration:.0f} s; exit code of broker 1: {exit_code}"
        finally:
            cluster.kill_nodes(1)
            subprocess.run(["umount", directory])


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
