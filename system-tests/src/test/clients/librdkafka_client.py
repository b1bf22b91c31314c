"""Usage: produce SERVERS TOPIC CODEC < values, or consume SERVERS TOPIC GROUP PROTOCOL > values."""

import sys

from confluent_kafka import Consumer, Producer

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
