# Partitions are packed, and a broker indexes only its own

Every broker replays every record, although under 1% concern it. On 1,020 real brokers with 1.2 million partitions, replay's time was cache misses in the tries,
a second walk found the broker's own changes, and nearly every last broker had a young collection of 30 to 184 ms.
