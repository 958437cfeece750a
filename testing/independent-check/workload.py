"""Creates the topics, and starts and stops the clients."""

import multiprocessing
import threading
import time

import direct_clients
import retry_clients
import stock_clients
from cluster import BROKER_IDS
from direct_clients import DIRECT_ASSIGNMENTS, DIRECT_GROUP, DIRECT_TOPIC
from driver import try_brokers
from retry_clients import RETRY_PARTITION_COUNT, RETRY_TOPIC
from stock_clients import (
    COMPACTED_PARTITION_COUNT, COMPACTED_TOPIC, COMPACTED_TOPIC_SETTINGS, GROUP_PROTOCOLS, STOCK_PARTITION_COUNT, STOCK_TOPIC,
)


class Workload:
    def __init__(self, history):
        self._history = history
        self._stop_event = threading.Event()
        self._process_stop_event = multiprocessing.Event()
        self._workers = []

    def _start_thread(self, run_client, *arguments):
        self._start_worker(threading.Thread, self._stop_event, run_client, arguments)

    def _start_process(self, run_client, *arguments):
        """For clients that would hold the interpreter lock while a delay is measured. Forks, so it must precede all threads."""
        self._start_worker(multiprocessing.get_context("fork").Process, self._process_stop_event, run_client, arguments)

    def _start_worker(self, worker_type, stop_event, run_client, arguments):
        def run_recording_errors():
            try:
                run_client(self._history, stop_event, *arguments)
            except Exception as error:
                self._history.record_event("client_error", client=run_client.__name__, error=repr(error))
                raise

        self._workers.append(worker_type(target=run_recording_errors, name=f"{run_client.__name__}{arguments}", daemon=True))
        self._workers[-1].start()

    def start_clients(self, seed):
        assignments = list(DIRECT_ASSIGNMENTS.values())
        try_brokers(BROKER_IDS, lambda connection: connection.create_topic(DIRECT_TOPIC, assignments=assignments) is None)
        try_brokers(BROKER_IDS, lambda connection: connection.create_topic(STOCK_TOPIC, STOCK_PARTITION_COUNT) is None)
        try_brokers(BROKER_IDS, lambda connection: connection.create_topic(RETRY_TOPIC, RETRY_PARTITION_COUNT) is None)
        try_brokers(BROKER_IDS, lambda connection: connection.create_topic(
            COMPACTED_TOPIC, COMPACTED_PARTITION_COUNT, settings=COMPACTED_TOPIC_SETTINGS) is None)
        for index in range(2):
            self._start_process(retry_clients.run_producers, f"{seed}/retry-{index}")
        self._start_process(retry_clients.run_backlog_reader, f"{seed}/backlog")
        self._start_process(stock_clients.run_keyed_producer, seed)
        for broker_id in BROKER_IDS:
            self._start_thread(direct_clients.run_metadata_reader, broker_id)
            self._start_thread(direct_clients.run_commit_reader, broker_id, [DIRECT_GROUP, *GROUP_PROTOCOLS])
            for partition in DIRECT_ASSIGNMENTS:
                self._start_thread(direct_clients.run_writer, broker_id, partition)
                self._start_thread(direct_clients.run_reader, broker_id, partition)
        self._start_thread(direct_clients.run_committer)
        self._start_thread(direct_clients.run_administrator)
        for client in ("producer-a", "producer-b"):
            self._start_thread(stock_clients.run_producer, client, seed)
        for protocol in GROUP_PROTOCOLS:
            self._history.record_event("subscription", group=protocol, topics=[STOCK_TOPIC, DIRECT_TOPIC])
            self._start_thread(stock_clients.run_consumer, protocol)

    def stop_clients(self):
        self._stop_event.set()
        self._process_stop_event.set()
        deadline = time.monotonic() + 120
        for worker in self._workers:
            worker.join(max(0, deadline - time.monotonic()))
            if worker.is_alive():
                self._history.record_event("client_error", client=worker.name, error="did not stop within 120 s")
