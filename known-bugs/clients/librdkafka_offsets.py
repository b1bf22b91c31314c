"""A librdkafka producer commits offsets in a transaction after the broker of its group coordinator has stopped."""
import os
import threading
import time

from confluent_kafka import Consumer, Producer, TopicPartition
from confluent_kafka.admin import AdminClient, NewTopic

from cluster import Cluster, wait_until

STOPPED_ID = 2
CALL_TIMEOUT_SECONDS = 5
HANG_SECONDS = 25
PROPERTIES = ["offsets.topic.num.partitions=1", "transaction.state.log.num.partitions=1"]

with Cluster(3, PROPERTIES) as cluster:
    config = {"bootstrap.servers": cluster.get_address(1), "log_level": 0}
    admin = AdminClient(config)
    topics = [NewTopic("__consumer_offsets", 1, replica_assignment=[[STOPPED_ID, 1, 3]]),
              NewTopic("__transaction_state", 1, replica_assignment=[[1, 3, STOPPED_ID]]),
              NewTopic("events", 1, replica_assignment=[[1, 3, STOPPED_ID]])]
    for creation in admin.create_topics(topics).values():
        creation.result()
    group = Consumer(config | {"group.id": "group"}).consumer_group_metadata()
    producer = Producer(config | {"transactional.id": "producer"})
    producer.init_transactions(60)
    producer.begin_transaction()
    producer.send_offsets_to_transaction([TopicPartition("events", 0, 1)], group, 60)
    if os.environ.get("CONTROL") != "1":
        cluster.stop_nodes(STOPPED_ID)
        # The response makes the client remove the broker, but not its entry in the cache of coordinators.
        wait_until(lambda: STOPPED_ID not in producer.list_topics(timeout=30).brokers, 60, "the broker's removal")
        time.sleep(1)
    call = threading.Thread(target=producer.send_offsets_to_transaction, daemon=True,
                            args=([TopicPartition("events", 0, 2)], group, CALL_TIMEOUT_SECONDS))
    call.start()
    call.join(HANG_SECONDS)
    is_blocked = call.is_alive()
print(f"BUG: the call blocks for over {HANG_SECONDS} s" if is_blocked else "The call returned", flush=True)
# The producer's destructor would wait for the call.
os._exit(10 if is_blocked else 0)
