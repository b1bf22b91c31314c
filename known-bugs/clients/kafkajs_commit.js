// Opens transactions with one record each, and commits them at the first input. Prints "open", and then the error of each failed commit.
// Usage: node kafkajs_commit.js BOOTSTRAP_SERVERS TOPIC PRODUCER_COUNT
const { once } = require('events')
const { Kafka, logLevel } = require('kafkajs')

const [bootstrap, topic, producerCount] = process.argv.slice(2)

async function openTransaction(transactionalId) {
  const kafka = new Kafka({ brokers: bootstrap.split(','), logLevel: logLevel.NOTHING })
  const producer = kafka.producer({ idempotent: true, maxInFlightRequests: 1, transactionalId, transactionTimeout: 300000 })
  await producer.connect()
  const transaction = await producer.transaction()
  await transaction.send({ topic, messages: [{ value: transactionalId }] })
  return transaction
}

async function main() {
  const transactions = await Promise.all(Array.from({ length: Number(producerCount) }, (_, index) => openTransaction(`writer-${index}`)))
  console.log('open')
  await once(process.stdin, 'data')
  await Promise.all(transactions.map(transaction => transaction.commit().catch(error => console.log(error.message))))
  process.exit(0)
}

main()
