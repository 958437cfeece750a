"""The record of a run: one JSON object per line. Times are seconds of the monotonic clock."""

import json
import os
import time
from collections import defaultdict
from types import SimpleNamespace


class HistoryWriter:
    """Each event is one write to a file in append mode, so threads and forked processes may share a writer."""

    def __init__(self, path):
        self._descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)

    def record_event(self, kind, **fields):
        """Appends an event. Its field `end` is the current time, unless the caller gives one."""
        line = json.dumps({"kind": kind, "end": time.monotonic(), **fields})
        os.write(self._descriptor, f"{line}\n".encode())


def group_by(events, field):
    groups = defaultdict(list)
    for event in events:
        groups[getattr(event, field)].append(event)
    return groups


def index_events(dictionaries):
    """Returns the events by kind, which is the form that the checks take."""
    return group_by((SimpleNamespace(**fields) for fields in dictionaries), "kind")


def load_history(path):
    with open(path) as file:
        return index_events(json.loads(line) for line in file if line.endswith("\n"))
