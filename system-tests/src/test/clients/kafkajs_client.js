// Usage: produce SERVERS TOPIC CODEC < values, or consume SERVERS TOPIC GROUP > values,
// or transact SERVERS TOPIC GROUP, or commit SERVERS TOPIC.
const { readFileSync } = require("node:fs");
const { CompressionTypes, Kafka, logLevel } = require("kafkajs");

const [command, servers, topic, option] = process.argv.slice(2);
const kafka = new Kafka({ brokers: servers.split(","), logLevel: logLevel.ERROR });

async function produceValues() {
  const producer = kafka.producer();
  await producer.connect();
  const values = readFileSync(0, "utf8").trim().split("\n");
  await producer.send({
    topic,
    compression: option === "gzip" ? CompressionTypes.GZIP : CompressionTypes.None,
    messages: values.map((value) => ({ value })),
  });
  await producer.disconnect();
}

async function consumeValues() {
  const consumer = kafka.consumer({
    groupId: option,
    sessionTimeout: 6000,
    heartbeatInterval: 500,
    maxWaitTimeInMs: 500,
  });
  await consumer.connect();
  await consumer.subscribe({ topic, fromBeginning: true });
  await consumer.run({ eachMessage: async ({ message }) => console.log(message.value.toString()) });
}

async function runTransactions() {
  const producer = kafka.producer({ transactionalId: topic, idempotent: true, maxInFlightRequests: 1 });
  await producer.connect();
  for (let number = 1; number <= 4; number++) {
    const transaction = await producer.transaction();
    await transaction.send({ topic, messages: [{ value: `${number}` }] });
    await transaction.sendOffsets({
      consumerGroupId: option,
      topics: [{ topic, partitions: [{ partition: 0, offset: `${number}` }] }],
    });
    await (number % 2 ? transaction.commit() : transaction.abort());
  }
  await producer.disconnect();
}

async function commitAtEndOfInput() {
  const producer = kafka.producer({ transactionalId: topic, idempotent: true, maxInFlightRequests: 1 });
  await producer.connect();
  const transaction = await producer.transaction();
  await transaction.send({ topic, messages: [{ value: "first" }] });
  await new Promise((resolve) => process.stdin.on("end", resolve).resume());
  await transaction.commit();
  await producer.disconnect();
}

({ produce: produceValues, consume: consumeValues, transact: runTransactions, commit: commitAtEndOfInput })[command]();
