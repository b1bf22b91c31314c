"""Usage: produce SERVERS TOPIC CODEC < values, or consume SERVERS TOPIC GROUP > values,
or transact SERVERS TOPIC GROUP.
"""

import sys

from kafka import KafkaConsumer, KafkaProducer, OffsetAndMetadata, TopicPartition

command, servers, topic, option = sys.argv[1:]
if command == "produce":
    codec = None if option == "none" else option
    producer = KafkaProducer(
        bootstrap_servers=servers, acks="all", compression_type=codec, linger_ms=50
    )
    for future in [producer.send(topic, line.strip().encode()) for line in sys.stdin]:
        future.get()
    producer.close()
elif command == "transact":
    producer = KafkaProducer(bootstrap_servers=servers, transactional_id=topic)
    producer.init_transactions()
    for number in range(1, 5):
        producer.begin_transaction()
        producer.send(topic, str(number).encode())
        producer.flush()
        producer.send_offsets_to_transaction(
            {TopicPartition(topic, 0): OffsetAndMetadata(number, "", -1)}, option
        )
        if number % 2:
            producer.commit_transaction()
        else:
            producer.abort_transaction()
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
