// Drives KafkaJS as README.md describes.
const fs = require("node:fs");
const readline = require("node:readline");
const { CompressionTypes, Kafka, Partitioners, logLevel } = require("kafkajs");

const [mode, topic, ...settingArguments] = process.argv.slice(2);
const settings = Object.fromEntries(settingArguments.map((argument) => argument.split(/=(.*)/s)));

const kafka = new Kafka({
  brokers: settings["bootstrap.servers"].split(","),
  logLevel: logLevel.WARN,
  logCreator: () => (entry) => console.error(JSON.stringify(entry.log)),
  ssl: settings["ssl.ca.location"] && { ca: [fs.readFileSync(settings["ssl.ca.location"])] },
  sasl: settings["sasl.mechanism"] && {
    mechanism: settings["sasl.mechanism"].toLowerCase(),
    username: settings["sasl.username"],
    password: settings["sasl.password"],
  },
});

function printRecord(partition, offset, value) {
  console.log(`Partition:${partition}\tOffset:${offset}\t${value}`);
}

async function produceRecords() {
  const producer = kafka.producer({ createPartitioner: Partitioners.DefaultPartitioner, retry: { retries: 20 } });
  await producer.connect();
  for await (const line of readline.createInterface({ input: process.stdin })) {
    const [key, value] = line.split("\t");
    const [result] = await producer.send({ topic, compression: CompressionTypes.GZIP, messages: [{ key, value }] });
    printRecord(result.partition, result.baseOffset, value);
  }
  await producer.disconnect();
}

async function produceTransactions() {
  const producer = kafka.producer({
    createPartitioner: Partitioners.DefaultPartitioner,
    transactionalId: settings["transactional.id"],
    idempotent: true,
    maxInFlightRequests: 1,
  });
  await producer.connect();
  let transaction = await producer.transaction();
  for await (const line of readline.createInterface({ input: process.stdin })) {
    const [key, value] = line.split("\t");
    if (key === "commit") {
      await transaction.sendOffsets({ consumerGroupId: topic, topics: [{ topic, partitions: [{ partition: 0, offset: value }] }] });
      await new Promise((resolve) => setTimeout(resolve, 2000));
      await transaction.commit();
      console.log(`Committed:${value}`);
      transaction = await producer.transaction();
    } else {
      const [result] = await transaction.send({ topic, messages: [{ key, value }] });
      printRecord(result.partition, result.baseOffset, value);
    }
  }
  await producer.disconnect();
}

async function consumeRecords() {
  const consumer = kafka.consumer({ groupId: settings["group.id"], maxWaitTimeInMs: 100, rackId: settings["client.rack"] });
  consumer.on(consumer.events.GROUP_JOIN, ({ payload }) => console.log(`Assigned:${payload.memberAssignment[topic]}`));
  await consumer.connect();
  await consumer.subscribe({ topic, fromBeginning: true });
  await consumer.run({ eachMessage: async ({ partition, message }) => printRecord(partition, message.offset, message.value) });
  await new Promise((resolve) => process.stdin.on("end", resolve).resume());
  await consumer.disconnect();
}

({ produce: produceRecords, transact: produceTransactions, consume: consumeRecords })[mode]().then(
  () => process.exit(0),
  (error) => {
    console.error(error);
    process.exit(1);
  },
);
