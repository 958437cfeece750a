"""Creates the topics, and starts and stops the client threads."""

import threading
import time

import direct_clients
import stock_clients
from cluster import BROKER_IDS
from direct_clients import DIRECT_ASSIGNMENTS, DIRECT_GROUP, DIRECT_TOPIC
from driver import try_brokers
from stock_clients import GROUP_PROTOCOLS, STOCK_PARTITION_COUNT, STOCK_TOPIC


class Workload:
    def __init__(self, history):
        self._history = history
        self._stop_event = threading.Event()
        self._threads = []

    def _start_thread(self, run_client, *arguments):
        def run_recording_errors():
            try:
                run_client(self._history, self._stop_event, *arguments)
            except Exception as error:
                self._history.record_event("client_error", client=run_client.__name__, error=repr(error))
                raise

        self._threads.append(threading.Thread(target=run_recording_errors, name=f"{run_client.__name__}{arguments}", daemon=True))
        self._threads[-1].start()

    def start_clients(self, seed):
        assignments = list(DIRECT_ASSIGNMENTS.values())
        try_brokers(BROKER_IDS, lambda connection: connection.create_topic(DIRECT_TOPIC, assignments=assignments) is None)
        try_brokers(BROKER_IDS, lambda connection: connection.create_topic(STOCK_TOPIC, STOCK_PARTITION_COUNT) is None)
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
        deadline = time.monotonic() + 120
        for thread in self._threads:
            thread.join(max(0, deadline - time.monotonic()))
            if thread.is_alive():
                self._history.record_event("client_error", client=thread.name, error="did not stop within 120 s")
