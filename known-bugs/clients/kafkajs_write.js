// An idempotent kafkajs producer that awaits keyless sends of 4 messages, and prints the acknowledged values.
// Usage: node kafkajs_write.js BOOTSTRAP_SERVERS TOPIC PREFIX DURATION_MS idempotent|transactional
const { Kafka, logLevel } = require('kafkajs')

const [bootstrap, topic, prefix, durationMs, mode] = process.argv.slice(2)

const transactionalId = mode === 'transactional' ? prefix : undefined

async function main() {
  const producer = new Kafka({ brokers: bootstrap.split(','), logLevel: logLevel.NOTHING }).producer({ idempotent: true, maxInFlightRequests: 1, transactionalId })
  await producer.connect()
  for (let index = 0; ; index++) {
    const values = [0, 1, 2, 3].map(position => `${prefix}-${index}-${position}`)
    let transaction
    try {
      if (transactionalId) transaction = await producer.transaction()
      await (transaction ?? producer).send({ topic, messages: values.map(value => ({ value })) })
      await transaction?.commit()
      require('fs').writeSync(1, values.join('\n') + '\n')
    } catch (error) {
      console.error(error.message)
      if (transactionalId) return
    }
    await new Promise(resolve => setTimeout(resolve, 20))
  }
}

setTimeout(() => process.exit(0), Number(durationMs))
main()
