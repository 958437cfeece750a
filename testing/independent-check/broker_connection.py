"""Single requests to one chosen broker, encoded by kafka-python. Nothing is retried. A partition is named "topic:index"."""

import socket
import time

from kafka.protocol import admin, api_versions, commit, fetch, init_producer_id, list_offsets, metadata, produce
from kafka.protocol.parser import KafkaProtocol
from kafka.record import MemoryRecords, MemoryRecordsBuilder

from cluster import CLIENT_PORT, CONTROLLER_PORT
from network import get_address
from voter_requests import AddVoterRequest, RemoveVoterRequest

REQUEST_TIMEOUT_MS = 3000
EARLIEST_TIMESTAMP = -2
LATEST_TIMESTAMP = -1
DUPLICATE_VOTER = 126
VOTER_NOT_FOUND = 127


class RequestError(Exception):
    """The broker returned an error code, or no response."""


def split_partition(partition):
    topic, index = partition.split(":")
    return topic, int(index)


def build_topic_list(partition, *fields):
    topic, index = split_partition(partition)
    return [(topic, [(index, *fields)])]


def build_batch(value, **producer_fields):
    builder = MemoryRecordsBuilder(magic=2, compression_type=0, batch_size=1024, **producer_fields)
    builder.append(int(time.time() * 1000), None, value.encode())
    builder.close()
    return builder.buffer()


def parse_batches(data):
    return list(iter(MemoryRecords(data or b"").next_batch, None))


def parse_records(data, first_offset):
    """Returns (offset, value, leader epoch) for the records from `first_offset` on. A value ends at its padding."""
    return [(record.offset, record.value.decode().rstrip(), batch.leader_epoch)
            for batch in parse_batches(data) for record in batch if record.offset >= first_offset]


def require_success(error_code, *accepted_codes):
    if error_code not in (0, *accepted_codes):
        raise RequestError(f"error_code={error_code}")


def get_partition_fields(topics):
    """Returns the fields that follow the error code of a response's only partition."""
    _, error_code, *fields = topics[0][1][0]
    require_success(error_code)
    return fields


class BrokerConnection:
    def __init__(self, broker_id):
        self.broker_id = broker_id
        self._socket = None
        self._protocol = None

    def _send_request(self, request):
        try:
            if self._socket is None:
                self._socket = socket.create_connection((get_address(self.broker_id), CLIENT_PORT), 1)
                self._socket.settimeout(REQUEST_TIMEOUT_MS / 1000 + 1)
                self._protocol = KafkaProtocol(client_id="direct")
                self._send_request(api_versions.ApiVersionsRequest[0]())
            self._protocol.send_request(request)
            self._socket.sendall(self._protocol.send_bytes())
            while data := self._socket.recv(1 << 18):
                if responses := self._protocol.receive_bytes(data):
                    return responses[0][1]
            raise ConnectionResetError("closed by the broker")
        except OSError as error:
            if self._socket is not None:
                self._socket.close()
                self._socket = None
            raise RequestError(str(error)) from error

    def write_record(self, partition, value, acks):
        request = produce.ProduceRequest[7](None, acks, REQUEST_TIMEOUT_MS, build_topic_list(partition, build_batch(value)))
        return get_partition_fields(self._send_request(request).topics)[0]

    def write_batches(self, topic, batches):
        """Sends `batches`, by partition index, in one request. Returns (error code, offset) by partition index."""
        request = produce.ProduceRequest[7](None, -1, REQUEST_TIMEOUT_MS, [(topic, list(batches.items()))])
        return {index: (error_code, offset) for index, error_code, offset, *_ in self._send_request(request).topics[0][1]}

    def create_producer_id(self):
        response = self._send_request(init_producer_id.InitProducerIdRequest[1](None, REQUEST_TIMEOUT_MS))
        require_success(response.error_code)
        return response.producer_id

    def fetch_bytes(self, partition, offset):
        request = fetch.FetchRequest[4](-1, 0, 0, 1 << 20, 0, build_topic_list(partition, offset, 1 << 20))
        return get_partition_fields(self._send_request(request).topics)[-1]

    def read_records(self, partition, offset):
        return parse_records(self.fetch_bytes(partition, offset), offset)

    def read_partitions(self, topic, offsets, partition_limit_bytes, response_limit_bytes):
        """Reads from `offsets`, by partition index, in one request. Returns (error code, high watermark, records) by index."""
        partitions = [(index, offset, partition_limit_bytes) for index, offset in offsets.items()]
        response = self._send_request(fetch.FetchRequest[4](-1, 500, 1, response_limit_bytes, 0, [(topic, partitions)]))
        return {index: (error_code, high_watermark, parse_records(data, offsets[index]))
                for _, results in response.topics for index, error_code, high_watermark, *_, data in results}

    def query_offset(self, partition, timestamp):
        request = list_offsets.ListOffsetsRequest[1](-1, build_topic_list(partition, timestamp))
        return get_partition_fields(self._send_request(request).topics)[1]

    def describe_partitions(self, topics=None):
        """Returns (leader id, leader epoch, replica ids, ISR) by partition, for `topics` or else all topics."""
        response = self._send_request(metadata.MetadataRequest[7](topics, False))
        return {f"{topic}:{fields[1]}": fields[2:6] for _, topic, _, partitions in response.topics for fields in partitions}

    def commit_offset(self, group, partition, offset):
        request = commit.OffsetCommitRequest[2](group, -1, "", -1, build_topic_list(partition, offset, ""))
        get_partition_fields(self._send_request(request).topics)

    def fetch_committed_offset(self, group, partition):
        topic, index = split_partition(partition)
        response = self._send_request(commit.OffsetFetchRequest[2](group, [(topic, [index])]))
        require_success(response.error_code)
        _, offset, _, error_code = response.topics[0][1][0]
        require_success(error_code)
        return offset

    def create_topic(self, topic, partition_count=-1, assignments=(), settings=()):
        request = admin.CreateTopicsRequest[3](
            [(topic, partition_count, -1 if assignments else 3, list(enumerate(assignments)), list(settings))], REQUEST_TIMEOUT_MS, False)
        require_success(self._send_request(request).topic_errors[0][1])

    def delete_topic(self, topic):
        require_success(self._send_request(admin.DeleteTopicsRequest[3]([topic], REQUEST_TIMEOUT_MS)).topic_error_codes[0][1])

    def delete_records(self, partition, offset):
        request = admin.DeleteRecordsRequest[0](build_topic_list(partition, offset), REQUEST_TIMEOUT_MS)
        require_success(self._send_request(request).topics[0][1][0][2])

    def reassign_partition(self, partition, replica_ids):
        topic, index = split_partition(partition)
        request = admin.AlterPartitionReassignmentsRequest[0](REQUEST_TIMEOUT_MS, [(topic, [(index, replica_ids, {})], {})], {})
        response = self._send_request(request)
        require_success(response.error_code)
        require_success(response.responses[0][1][0][1])

    def add_voter(self, node_id, directory_id):
        listener = ("CONTROLLER", get_address(node_id), CONTROLLER_PORT, {})
        request = AddVoterRequest(None, REQUEST_TIMEOUT_MS, node_id, directory_id, [listener], {})
        require_success(self._send_request(request).error_code, DUPLICATE_VOTER)

    def remove_voter(self, node_id, directory_id):
        require_success(self._send_request(RemoveVoterRequest(None, node_id, directory_id, {})).error_code, VOTER_NOT_FOUND)
