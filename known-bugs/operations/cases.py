"""Each case returns (has_bug, verdict). CONTROL=1 leaves its trigger out."""
import sys, traceback
from pathlib import Path

from confluent_kafka import KafkaException

from runbook import *

CASES = {}


def register_case(function):
    CASES[function.__name__.removeprefix("check_").replace("_", "-")] = function
    return function


def restore_controller(cluster, controller, backup_directory):
    """Follows docs/recovery.md, "Backup and restore", for a quorum of one."""
    controller.stop_process(signal.SIGKILL)
    controller.delete_witnesses()
    shutil.rmtree(controller.directories[0])
    shutil.copytree(backup_directory, controller.directories[0])
    controller.run_towline("quorum", "recover", "--config", controller.config_path, "--execute", check=True)
    controller.start_process()
    wait_until(controller.is_ready, "the restored controller")


@register_case
def check_restore_with_stopped_stock_broker():
    """The quorum is restored while a stock broker, whose metadata snapshot is newer than the backup, is stopped."""
    with Cluster([1], [4, 5], settings={"min.insync.replicas": 1, "controlled.shutdown.enable": "false"}) as cluster:
        controller, running, stopped = cluster.nodes.values()
        if not IS_CONTROL:
            stopped.settings["metadata.log.max.snapshot.interval.ms"] = 3000  # The default is one hour.
        cluster.start_all("--release-version", STOCK_VERSION[:3], broker_kind="stock")
        cluster.create_topic("orders", [[4, 5]])
        expected = cluster.write_records("orders", "value", 100)
        controller.stop_process()
        shutil.copytree(controller.directories[0], cluster.root + "/backup")
        controller.start_process()
        cluster.wait_until_healthy()
        cluster.create_topic("later", [[5]] * int(os.environ.get("LATER_PARTITION_COUNT", "20")))
        time.sleep(8)
        controller.stop_process(signal.SIGKILL)
        stopped.stop_process()
        log_step("snapshots of broker 5:", sorted(name for name in os.listdir(
            stopped.directories[0] + "/__cluster_metadata-0") if name.endswith(".checkpoint"))[-1:])
        restore_controller(cluster, controller, cluster.root + "/backup")
        stopped.start_process("stock")

        def repair_brokers():
            for broker in cluster.brokers:
                if not broker.is_running():
                    log_step("broker %d exited:" % broker.id, broker.read_log("^java.lang")[-1:])
                    shutil.rmtree(broker.directories[0] + "/__cluster_metadata-0")
                    broker.start_process("stock")
            return cluster.is_healthy()

        is_healthy = poll_until(repair_brokers, 50)
        log_step(controller.run_towline("status", "--config", controller.config_path).stdout)
        log_step(controller.read_log("Cannot compare")[-1:], stopped.read_log("ERROR|^java.lang")[:2])
        topics = {broker.id: cluster.list_topics(broker) for broker in cluster.brokers}
        log_step({broker_id: {name: value[0] for name, value in view.items()} for broker_id, view in topics.items()})
        has_bug = not is_healthy or topics[4].keys() != topics[5].keys() or cluster.read_records("orders") != expected
        return has_bug, "healthy=%s; topics by bootstrap broker: %s" % (bool(is_healthy), {key: sorted(value) for key, value in topics.items()})


def run_case(arguments):
    if not arguments:
        print(*CASES, sep="\n")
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
