// Sends the value of each input line to partitions 0 and 1 in one call, and prints the acknowledgements.
// Arguments: the bootstrap servers and the topic.
const readline = require("node:readline");
const { Kafka, logLevel } = require("kafkajs");

const [servers, topic] = process.argv.slice(2);

// Each broker answers within the request timeout of 30 s, and so before a retry.
const RETRY = { initialRetryTime: 30_000, factor: 0 };

async function produceRecords() {
  const producer = new Kafka({ brokers: servers.split(","), logLevel: logLevel.NOTHING }).producer({ retry: RETRY });
  await producer.connect();
  for await (const line of readline.createInterface({ input: process.stdin })) {
    const [key, value] = line.split("\t");
    const messages = [0, 1].map((partition) => ({ partition, key, value }));
    for (const result of await producer.send({ topic, messages })) {
      console.log(`Partition:${result.partition}\tOffset:${result.baseOffset}\t${value}`);
    }
  }
  await producer.disconnect();
}

produceRecords();
