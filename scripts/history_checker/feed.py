"""A consumer of the change feed. Each of its records states all changes with a commit timestamp in (after_ts, through_ts]."""
import contextlib
import random
import struct
import threading
import time
from collections.abc import Iterator
from typing import Any

from client import Record, Recorder
from operations import PUBLISHED_TABLES, format_literal
from pgclient import Connection, SqlError, decode_value, encode_message

CREATE_PUBLICATION = f"CREATE PUBLICATION checked FOR TABLE {', '.join(PUBLISHED_TABLES)}"
CONFIRMATION_INTERVAL_SECONDS, RECEIVE_TIMEOUT_SECONDS, CATCH_UP_TIMEOUT_SECONDS = 0.5, 20, 90


def decode_tuple(payload: bytes, offset: int) -> tuple[list[Any], int]:
    """Return the values of pgoutput's TupleData at offset, and the offset after it."""
    values: list[Any] = []
    column_count, offset = struct.unpack_from("!h", payload, offset)[0], offset + 2
    for _ in range(column_count):
        kind, offset = payload[offset:offset + 1], offset + 1
        length = struct.unpack_from("!i", payload, offset)[0] if kind == b"t" else -4
        values.append(decode_value(payload[offset + 4:offset + 4 + length]) if kind == b"t" else None)
        offset += 4 + length
    return values, offset


def decode_changes(payload: bytes, table_names: dict[int, str]) -> Iterator[list[Any]]:
    """Yield [kind, table, id, (balance, tag, bucket)] for a pgoutput message. An update of the key is a deletion and an insert."""
    kind, number = payload[:1], struct.unpack_from("!I", payload, 1)[0]
    if kind == b"R":
        table_names[number] = payload[5:].split(b"\0")[1].decode()
    elif kind == b"T":
        yield from (["truncate", table_names[relation_id], None, None] for relation_id in struct.unpack_from(f"!{number}I", payload, 6))
    elif kind in (b"I", b"U", b"D"):
        first, offset = decode_tuple(payload, 6)
        last = decode_tuple(payload, offset + 1)[0] if offset < len(payload) else first
        if kind == b"D" or first[0] != last[0]:
            yield ["delete", table_names[number], first[0], None]
        if kind != b"D":
            yield ["update" if kind == b"U" and first[0] == last[0] else "insert", table_names[number], last[0], last[1:4]]


def read_tables(connection: Connection) -> dict[str, list[Any]]:
    return {table: connection.fetch_rows(format_literal(["scan_table", table])) for table in PUBLISHED_TABLES}


class Consumer:
    """The LSN of a commit is its timestamp, and the position after it is one more."""

    def __init__(self, slot: str, ports: list[int], recorder: Recorder, seed: int):
        self.slot, self.ports, self.recorder, self.random = slot, ports, recorder, random.Random(f"{seed} {slot}")
        # The timestamps through which the consumer has received, and has confirmed, all changes. 0 without a slot.
        self.received_ts = self.confirmed_ts = 0

    def open_connection(self) -> contextlib.closing[Connection]:
        return contextlib.closing(Connection(self.random.choice(self.ports), RECEIVE_TIMEOUT_SECONDS, is_replication=True))

    def create_slot(self) -> None:
        """Also records the rows of the exported snapshot."""
        self.received_ts = self.confirmed_ts = 0
        with self.open_connection() as connection, contextlib.closing(Connection(self.random.choice(self.ports), RECEIVE_TIMEOUT_SECONDS)) as reader:
            if reader.fetch_rows(f"SELECT 1 FROM pg_replication_slots WHERE slot_name = '{self.slot}'"):
                connection.run_simple(f"DROP_REPLICATION_SLOT {self.slot} WAIT")
            _, position, snapshot, _ = connection.fetch_rows(f"CREATE_REPLICATION_SLOT {self.slot} LOGICAL pgoutput EXPORT_SNAPSHOT")[0]
            high, low = (int(part, 16) for part in position.split("/"))
            reader.run_simple(f"BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '{snapshot}'")
            timestamp = (high << 32 | low) - 1
            self.recorder.append_record({"type": "exported_snapshot", "timestamp": timestamp, "tables": read_tables(reader)})
            self.received_ts = self.confirmed_ts = timestamp

    def receive_changes(self, duration_seconds: float) -> None:
        """Start at the last received position, or at the slot's. The slot may lag behind the confirmations, so changes may arrive again."""
        after_ts, position = self.random.choice(((self.received_ts, self.received_ts + 1), (self.confirmed_ts, 0)))
        table_names: dict[int, str] = {}
        changes: list[Any] | None = None
        deadline, confirmation_time, last_commit_ts = time.monotonic() + duration_seconds, 0.0, max(position - 1, 0)
        with self.open_connection() as connection:
            for message in connection.receive_stream(f"START_REPLICATION SLOT {self.slot} LOGICAL {position >> 32:X}/{position & 0xFFFFFFFF:X} "
                                                     "(proto_version '1', publication_names 'checked')"):
                record: Record | None = None
                if message[:1] == b"k":
                    through_ts = struct.unpack_from("!Q", message, 1)[0] - 1
                    if changes is None and through_ts > after_ts:
                        record = {"through_ts": through_ts, "changes": [], "is_ordered": True}
                elif message[25:26] == b"B":
                    changes = []
                elif message[25:26] == b"C":
                    through_ts = struct.unpack_from("!Q", message, 27)[0]
                    record, changes = {"through_ts": through_ts, "changes": changes, "is_ordered": through_ts > last_commit_ts}, None
                else:
                    assert changes is not None, f"a message outside a transaction: {message!r}"
                    changes += decode_changes(message[25:], table_names)
                if record:
                    self.recorder.append_record({"type": "feed", "slot": self.slot, "after_ts": min(after_ts, through_ts - 1), **record})
                    last_commit_ts, after_ts = max(last_commit_ts, through_ts), max(after_ts, through_ts)
                    self.received_ts = max(self.received_ts, through_ts)
                if time.monotonic() > confirmation_time:
                    confirmation_time, self.confirmed_ts = time.monotonic() + CONFIRMATION_INTERVAL_SECONDS, after_ts
                    connection.send_packet(encode_message(b"d", b"r" + struct.pack("!QQQq?", *[after_ts + 1] * 3, 0, False)))
                if time.monotonic() > deadline and record:
                    return

    def run_session(self, replaces_slot: bool = False) -> None:
        start = time.monotonic()
        try:
            if replaces_slot or not self.received_ts:
                self.create_slot()
            self.receive_changes(self.random.choice((1, 5, 20)))
        except SqlError as error:
            self.recorder.append_record({"type": "feed_error", "slot": self.slot, "error": error.code, "message": error.message, "start": start, "end": time.monotonic()})
            time.sleep(0.3)


class Consumers:
    """Runs two consumers in threads. The slot of the first lasts for the whole run, and that of the second is replaced now and then."""

    def __init__(self, ports: list[int], recorder: Recorder, seed: int):
        self.recorder, self.is_stopped = recorder, False
        self.permanent, replaced = (Consumer(slot, ports, recorder, seed) for slot in ("permanent", "replaced"))
        for consumer, replacement_probability in ((self.permanent, 0), (replaced, 0.5)):
            threading.Thread(target=self.run_sessions, args=[consumer, replacement_probability], daemon=True).start()

    def run_sessions(self, consumer: Consumer, replacement_probability: float) -> None:
        while not self.is_stopped:
            consumer.run_session(consumer.random.random() < replacement_probability)

    def stop_after(self, timestamp: int) -> None:
        deadline = time.monotonic() + CATCH_UP_TIMEOUT_SECONDS
        while self.permanent.received_ts < timestamp and time.monotonic() < deadline:
            time.sleep(0.1)
        self.is_stopped = True
        self.recorder.append_record({"type": "feed_end", "received_ts": self.permanent.received_ts})
