"""Drives aiokafka as README.md describes."""

import asyncio
import logging
import sys

from aiokafka import AIOKafkaConsumer, AIOKafkaProducer, ConsumerRebalanceListener


class RebalancePrinter(ConsumerRebalanceListener):
    def on_partitions_assigned(self, assigned):
        print_partitions("Assigned", assigned)

    def on_partitions_revoked(self, revoked):
        print_partitions("Revoked", revoked)


def print_partitions(event, partitions):
    print(f"{event}:{','.join(str(p.partition) for p in partitions)}", flush=True)


def print_record(value, position):
    print(f"Partition:{position.partition}\tOffset:{position.offset}\t{value}", flush=True)


async def read_records():
    while line := await asyncio.to_thread(sys.stdin.readline):
        yield line.rstrip("\n").split("\t")


async def produce_records(topic, settings):
    async def report_delivery(value, delivery):
        print_record(value, await delivery)

    async with AIOKafkaProducer(enable_idempotence=True, **settings) as producer:
        reports = []
        async for key, value in read_records():
            delivery = await producer.send(topic, value.encode(), key.encode())
            reports.append(asyncio.create_task(report_delivery(value, delivery)))
        await asyncio.gather(*reports)


async def produce_transactions(topic, settings):
    async with AIOKafkaProducer(**settings) as producer:
        await producer.begin_transaction()
        async for key, value in read_records():
            if key == "commit":
                # It sends no offset: 0.10.0 fails once both coordinators have left the same broker.
                await asyncio.sleep(2)
                await producer.commit_transaction()
                print(f"Committed:{value}", flush=True)
                await producer.begin_transaction()
            else:
                print_record(value, await producer.send_and_wait(topic, value.encode(), key.encode()))


async def consume_records(topic, settings):
    async with AIOKafkaConsumer(auto_offset_reset="earliest", **settings) as consumer:
        consumer.subscribe([topic], listener=RebalancePrinter())
        input_reader = asyncio.create_task(asyncio.to_thread(sys.stdin.read))
        while not input_reader.done():
            for records in (await consumer.getmany(timeout_ms=100)).values():
                for record in records:
                    print_record(record.value.decode(), record)
        # Once it is closing, 0.10.0 looks up no coordinator, and retries its last commit without end.
        await consumer.commit()


if __name__ == "__main__":
    logging.basicConfig(level=logging.WARNING)
    run_mode = {"produce": produce_records, "transact": produce_transactions, "consume": consume_records}[sys.argv[1]]
    pairs = (argument.split("=", 1) for argument in sys.argv[3:])
    asyncio.run(run_mode(sys.argv[2], {key.replace(".", "_"): value for key, value in pairs}))
