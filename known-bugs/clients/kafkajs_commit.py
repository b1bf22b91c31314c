"""Transactional kafkajs producers commit while the broker of some of their coordinators dies."""
import collections
import os
import pathlib
import signal
import subprocess
import sys
import time

from confluent_kafka.admin import AdminClient, NewTopic

from cluster import Cluster

PRODUCER_COUNT = 24

with Cluster(3) as cluster:
    admin = AdminClient({"bootstrap.servers": cluster.bootstrap, "log_level": 0})
    admin.create_topics([NewTopic("events", 1, 3)])["events"].result()
    command = ["node", pathlib.Path(__file__).with_suffix(".js"), cluster.bootstrap, "events", str(PRODUCER_COUNT)]
    producers = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    try:
        assert producers.stdout.readline() == "open\n", "The producers did not open their transactions"
        is_control = os.environ.get("CONTROL") == "1"
        if not is_control:
            # The pause leaves the EndTxn requests to this broker unanswered.
            cluster.signal_nodes(signal.SIGSTOP, 2)
        print(file=producers.stdin, flush=True)
        if not is_control:
            time.sleep(2)
            cluster.stop_nodes(2, signal_number=signal.SIGKILL)
        errors = collections.Counter(producers.communicate(timeout=120)[0].splitlines())
    finally:
        producers.kill()
    print("BUG:" if errors else "PASS:", f"{errors.total()} of {PRODUCER_COUNT} commits failed: {dict(errors)}")
    sys.exit(10 if errors else 0)
