"""Usage: produce SERVERS TOPIC CODEC < values, or consume SERVERS TOPIC GROUP > values."""

import sys

from kafka import KafkaConsumer, KafkaProducer

command, servers, topic, option = sys.argv[1:]
if command == "produce":
    codec = None if option == "none" else option
    producer = KafkaProducer(
        bootstrap_servers=servers, acks="all", compression_type=codec, linger_ms=50
    )
    for future in [producer.send(topic, line.strip().encode()) for line in sys.stdin]:
        future.get()
    producer.close()
else:
    for record in KafkaConsumer(
        topic,
        bootstrap_servers=servers,
        group_id=option,
        auto_offset_reset="earliest",
        auto_commit_interval_ms=200,
        session_timeout_ms=6000,
        heartbeat_interval_ms=500,
    ):
        print(record.value.decode(), flush=True)
