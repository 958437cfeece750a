"""Version 0 of AddRaftVoter and RemoveRaftVoter, which kafka-python lacks. A directory id is a pair of signed 64-bit integers."""

from kafka.protocol.api import Request, Response
from kafka.protocol.types import CompactArray, CompactString, Int16, Int32, Int64, Schema, TaggedFields

STRING = CompactString("utf-8")
UUID = Schema(("high_bits", Int64), ("low_bits", Int64))


class AddVoterResponse(Response):
    API_KEY, API_VERSION, FLEXIBLE_VERSION = 80, 0, True
    SCHEMA = Schema(("throttle_time_ms", Int32), ("error_code", Int16), ("error_message", STRING), ("tags", TaggedFields))


class RemoveVoterResponse(AddVoterResponse):
    API_KEY = 81


class AddVoterRequest(Request):
    API_KEY, API_VERSION, FLEXIBLE_VERSION, RESPONSE_TYPE = 80, 0, True, AddVoterResponse
    SCHEMA = Schema(
        ("cluster_id", STRING), ("timeout_ms", Int32), ("voter_id", Int32), ("directory_id", UUID),
        ("listeners", CompactArray(("name", STRING), ("host", STRING), ("port", Int16), ("tags", TaggedFields))), ("tags", TaggedFields))


class RemoveVoterRequest(Request):
    API_KEY, API_VERSION, FLEXIBLE_VERSION, RESPONSE_TYPE = 81, 0, True, RemoveVoterResponse
    SCHEMA = Schema(("cluster_id", STRING), ("voter_id", Int32), ("directory_id", UUID), ("tags", TaggedFields))
