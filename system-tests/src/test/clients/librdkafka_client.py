"""Usage: produce SERVERS TOPIC CODEC < values, or consume SERVERS TOPIC GROUP PROTOCOL > values,
or transact SERVERS TOPIC GROUP.
"""

import sys

from confluent_kafka import Consumer, Producer, TopicPartition

command, servers, topic, option = sys.argv[1:5]
if command == "produce":
    errors = []
    producer = Producer(
        {"bootstrap.servers": servers, "enable.idempotence": True, "compression.type": option}
    )
    for line in sys.stdin:
        producer.produce(topic, line.strip(), on_delivery=lambda error, _: errors.append(error))
    producer.flush()
    sys.exit(next((str(error) for error in errors if error), 0))

if command == "transact":
    member = Consumer({"bootstrap.servers": servers, "group.id": option})
    producer = Producer({"bootstrap.servers": servers, "transactional.id": topic})
    producer.init_transactions()
    for number in range(1, 5):
        producer.begin_transaction()
        producer.produce(topic, str(number).encode())
        producer.flush()
        producer.send_offsets_to_transaction(
            [TopicPartition(topic, 0, number)], member.consumer_group_metadata()
        )
        if number % 2:
            producer.commit_transaction()
        else:
            producer.abort_transaction()
    sys.exit(0)

config = {
    "bootstrap.servers": servers,
    "group.id": option,
    "group.protocol": sys.argv[5],
    "auto.offset.reset": "earliest",
    "auto.commit.interval.ms": 200,
}
if sys.argv[5] == "classic":
    config |= {
        "partition.assignment.strategy": "cooperative-sticky",
        "session.timeout.ms": 6000,
        "heartbeat.interval.ms": 500,
    }
consumer = Consumer(config)
consumer.subscribe([topic])
while True:
    message = consumer.poll()
    print(message.error() or message.value().decode(), flush=True)
