"""Idempotent kafkajs producers write while one broker is killed and restarted."""
import collections
import os
import pathlib
import signal
import subprocess
import sys
import time

from confluent_kafka.admin import AdminClient, NewTopic

from cluster import Cluster

with Cluster(3) as cluster:
    admin = AdminClient({"bootstrap.servers": cluster.bootstrap, "log_level": 0})
    admin.create_topics([NewTopic("events", 6, 3)])["events"].result()
    time.sleep(3)
    script = pathlib.Path(__file__).with_name("kafkajs_write.js")
    command = [os.environ["WRITER"]] if "WRITER" in os.environ else ["node", script]
    producers = [subprocess.Popen([*command, cluster.bootstrap, "events", str(index), "20000", sys.argv[1]], stdout=open(cluster.directory / f"{index}.out", "w"),
                                  stderr=open(cluster.directory / f"{index}.err", "w")) for index in range(6)]
    time.sleep(5)
    if os.environ.get("CONTROL") != "1":
        # The pause leaves a request of each producer unanswered.
        cluster.signal_nodes(signal.SIGSTOP, 2)
        time.sleep(0.3)
        cluster.stop_nodes(2, signal_number=signal.SIGKILL)
        cluster.start_nodes(2)
    assert not any([producer.wait(40) for producer in producers]), "A producer exited with an error"
    acknowledged = {value for path in cluster.directory.glob("*.out") for value in path.read_text().split()}
    errors = collections.Counter(line for path in cluster.directory.glob("*.err") for line in path.read_text().splitlines())
    stored = subprocess.check_output(["kcat", "-C", "-q", "-e", "-b", cluster.bootstrap, "-t", "events"], text=True, timeout=30).split()
    missing = sorted(acknowledged - set(stored))
    print(f"acknowledged={len(acknowledged)} missing={len(missing)} {missing[:8]} duplicates={len(stored) - len(set(stored))} errors={dict(errors)}")
    sys.exit(10 if missing else 0)
