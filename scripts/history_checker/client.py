"""A client that appends one JSON record per transaction: what it sent, what it received, and when."""
import itertools
import json
import os
import pathlib
import random
import threading
import time
from typing import Any, ClassVar

from operations import MARKER_COUNT, QUERY_WRITES, RANGE_WRITES, READ_SQL, RETURNING_WRITES, SQL, TABLES, WITHOUT_SNAPSHOT, Operation, format_literal
from pgclient import CONNECTION_LOST, Connection, SqlError

# One line of a history file.
Record = dict[str, Any]

LOGICAL_BITS = 18
UNKNOWN_CODES = (CONNECTION_LOST, "40003")
MODES = ("simple", "pipeline", "interactive")
READ_COMMITTED, REPEATABLE_READ, READ_ONLY = "BEGIN", "BEGIN ISOLATION LEVEL REPEATABLE READ", "BEGIN READ ONLY"
SERIALIZABLE = "BEGIN ISOLATION LEVEL SERIALIZABLE"
MARKERS_PER_CLIENT, IDS_PER_CLIENT = 40, 10**7
SHOW_SNAPSHOT = "SHOW tessel.last_read_timestamp"
SHOW_TIMESTAMPS = f"{SHOW_SNAPSHOT}; SHOW tessel.last_commit_timestamp"


def can_rerun(record: Record) -> bool:
    """Report whether the gateway may rerun the transaction: the client has no result yet, or only command tags at READ COMMITTED."""
    return record["mode"] != "interactive" or (record["begin"] == READ_COMMITTED and not any(record["timestamps"]) and not any(
        (name in READ_SQL and name != "set_savepoint") or name in (*RETURNING_WRITES, "copy_series") for name, *_ in record["operations"]))


def has_statement_snapshots(record: Record) -> bool:
    return record["begin"] in (None, READ_COMMITTED, READ_ONLY) and "tessel.read_timestamp" not in record["settings"]


def get_staleness_seconds(record: Record) -> float:
    """tessel.max_staleness applies to BEGIN READ ONLY, and to transactions that arrive whole."""
    is_stale = record["mode"] != "interactive" or record["begin"] == READ_ONLY
    return int(record["settings"].get("tessel.max_staleness", "0ms").removesuffix("ms")) / 1000 * is_stale


def is_write_only_operation(operation: Operation) -> bool:
    """Report whether operation writes the same in every snapshot."""
    return operation[0] == "insert_row" or (operation[0] == "increment_row" and operation[1] in ("account", "marker"))


def has_ambiguous_writes(operation: Operation) -> bool:
    """Report whether the command tag leaves open what operation writes. The model then needs its snapshot."""
    return (operation[0] in RANGE_WRITES and operation[1] in ("item", "evolving")) or operation[0] == "insert_total"


class Recorder:
    def __init__(self, path: pathlib.Path):
        self.descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)

    def append_record(self, record: Record) -> None:
        os.write(self.descriptor, json.dumps(record, separators=(",", ":")).encode() + b"\n")


class Client:
    # (commit timestamp, start time) of the acknowledged transactions of this process.
    recent_commits: ClassVar[list[tuple[int, float]]] = []

    def __init__(self, index: int, seed: int, ports: list[int], recorder: Recorder, retention_seconds: float, deadline: float):
        self.index, self.ports, self.recorder, self.retention_seconds, self.deadline = index, ports, recorder, retention_seconds, deadline
        self.random = random.Random(seed * 1000 + index)
        self.gateway, self.user, self.kind = index % len(ports), "tessel", "final"
        self.connection: Connection | None = None
        self.settings: Record = {}
        self.last_use_time = 0.0
        self.ids = itertools.count((index + 1) * IDS_PER_CLIENT)
        self.marker_offset = self.marker_value = self.last_read_ts = 0
        self.resolvers: list[threading.Thread] = []

    def get_recent_timestamp(self) -> int:
        """Return the timestamp of an acknowledged commit. The meta nodes' clocks step, so the client's clock tells nothing."""
        return Client.recent_commits[-1][0]

    def drop_connection(self) -> None:
        if self.connection:
            self.connection.close()
        self.connection = None

    def get_connection(self, settings: Record) -> Connection:
        if not self.connection:
            self.connection, self.settings, self.last_read_ts = Connection(self.ports[self.gateway], user=self.user), {}, 0
        changes = [f"RESET {name}" for name in self.settings if name not in settings]
        changes += [f"SET {name} = '{value}'" for name, value in settings.items() if self.settings.get(name) != value]
        if changes:
            self.connection.run_simple("; ".join(changes))
        self.settings, self.last_use_time = settings, time.monotonic()
        return self.connection

    def run_transaction(self, operations: list[Any], mode: str | None = None, begin: str | None = READ_COMMITTED, settings: Record | None = None,
                        delay_seconds: float = 0, **extra_fields: object) -> Record:
        """In interactive mode, an element of operations may be a function from the results so far to an operation.

        A transaction that writes gets a marker write, from which an unknown outcome and its commit timestamp are read later.
        """
        mode, settings = mode or self.random.choice(MODES), settings or {}
        marker: list[Any] | None = None
        if any(callable(operation) or operation[0] not in READ_SQL for operation in operations):
            # A schema change locks each table that it writes, so it would delay all writers through their markers.
            is_schema_change = self.kind in ("change_schema", "run_migration")
            if self.marker_offset < MARKERS_PER_CLIENT and self.random.random() < 0.5:
                marker = ["version" if is_schema_change else "marker", self.index * MARKERS_PER_CLIENT + self.marker_offset, self.marker_value + 1]
                operations = [*operations, ["increment_row", *marker[:2], 1]]
            else:
                marker = ["version" if is_schema_change else "entry", next(self.ids), 1]
                operations = [*operations, ["insert_row", *marker[:2], 1, 0, self.random.randrange(1000)]]
        if begin == READ_COMMITTED and mode != "interactive" and self.random.random() < 0.4 and all(op[0] not in ("set_savepoint", "lock_table") for op in operations):
            begin = None
        idle_since = self.last_use_time if self.connection else time.monotonic()
        connection = self.get_connection(settings)
        record: Record = {"type": "transaction", "id": next(self.ids), "kind": self.kind, "gateway": self.gateway, "mode": mode, "begin": begin,
                  "settings": settings, "marker": marker, "operations": [], "results": [], "timestamps": [], "error": None, **extra_fields,
                  "idle_since": idle_since, "start": time.monotonic()}
        canceler, earlier_ts = None, self.get_recent_timestamp()
        if record.get("is_canceled"):
            canceler = threading.Timer(self.random.random() * 0.015, connection.send_cancel, [self.random.choice(self.ports)])
            canceler.start()
        try:
            (self.send_interactive if mode == "interactive" else self.send_whole)(connection, record, operations, delay_seconds)
        except SqlError as error:
            record["error"], record["message"] = error.code, error.message
        record["end"] = time.monotonic()
        if canceler:
            canceler.join()
        self.read_timestamps(connection, record)
        if canceler:
            self.drop_connection()
        self.recorder.append_record(record)
        if marker and record.get("is_commit_sent") and record["error"] in (None, *UNKNOWN_CODES):
            if "commit_ts" in record:
                self.marker_value += marker[1] < MARKER_COUNT
                Client.recent_commits.append((record["commit_ts"], record["start"]))
            else:
                if marker[1] < MARKER_COUNT:
                    self.marker_offset, self.marker_value = self.marker_offset + 1, 0
                self.resolvers.append(threading.Thread(target=self.resolve_outcome, args=[record, earlier_ts]))
                self.resolvers[-1].start()
        return record

    def send_whole(self, connection: Connection, record: Record, operations: list[Operation], _: float) -> None:
        """SHOW follows each statement with a snapshot, except the last. It follows no write by key, so that write-only transactions stay that."""
        record["operations"], record["is_commit_sent"] = operations, True
        statements: list[tuple[str, list[int]]] = [(record["begin"], [])] if record["begin"] else []
        result_indexes = []
        for index, operation in enumerate(operations):
            name = operation[0]
            result_indexes.append(len(statements))
            statements.append((format_literal(operation), []) if record["mode"] == "simple" else (SQL[name].format(operation[1]), operation[2:]))
            if index + 1 < len(operations) and name not in WITHOUT_SNAPSHOT and (name in READ_SQL or name in RANGE_WRITES or name in QUERY_WRITES):
                statements.append((SHOW_SNAPSHOT, []))
        statements += [("COMMIT", [])] if record["begin"] else []
        results = []
        try:
            results = connection.run_simple("; ".join(text for text, _ in statements)) if record["mode"] == "simple" else connection.run_pipeline(statements)
        except SqlError as error:
            results = error.results
            raise
        finally:
            for index in result_indexes:
                if index < len(results):
                    record["results"].append(results[index])
                    record["timestamps"].append(results[index + 1][1][0][0] if index + 1 < len(results) and statements[index + 1][0] == SHOW_SNAPSHOT else None)

    def send_interactive(self, connection: Connection, record: Record, operations: list[Any], delay_seconds: float) -> None:
        connection.run_simple(record["begin"])
        record["send_times"] = []
        for operation in operations:
            operation = operation(record["results"]) if callable(operation) else operation
            record["operations"].append(operation)
            record["send_times"].append(time.monotonic())
            if operation[0] == "copy_series":
                lines = "".join(f"{key}\t{operation[4]}\t{key}\t{key % 10}\n" for key in range(operation[2], operation[3] + 1))
                record["results"] += connection.run_simple(format_literal(operation), lines.encode())
            elif "cursor" in operation[0] or self.random.random() < 0.3:
                record["results"] += connection.run_simple(format_literal(operation))
            else:
                record["results"] += connection.run_pipeline([(SQL[operation[0]].format(operation[1]), operation[2:])])
            # This SHOW itself forbids a rerun, so it is sent only once none is allowed, or the model needs it.
            is_recorded = operation[0] != "set_savepoint" and (record.get("records_snapshots", not can_rerun(record)) or has_ambiguous_writes(operation))
            record["timestamps"].append(connection.fetch_rows(SHOW_SNAPSHOT)[0][0] if is_recorded else None)
            if delay_seconds and time.monotonic() < self.deadline:
                time.sleep(delay_seconds)
        record["is_commit_sent"] = True
        record["send_times"].append(time.monotonic())
        connection.run_simple("COMMIT")

    def read_timestamps(self, connection: Connection, record: Record) -> None:
        try:
            if connection.status == "closed":
                return self.drop_connection()
            results = connection.run_simple(("ROLLBACK; " if connection.status != "I" else "") + SHOW_TIMESTAMPS)
        except SqlError:
            return self.drop_connection()
        read_ts, commit_ts = results[-2][1][0][0], results[-1][1][0][0]
        if read_ts and (not record["error"] or read_ts != self.last_read_ts):
            record["read_ts"] = self.last_read_ts = read_ts
        if record["marker"] and not record["error"]:
            record["commit_ts"] = commit_ts

    def resolve_outcome(self, record: Record, low: int) -> None:
        """Find the commit timestamp, which is above low, by bisection over tessel.read_timestamp. The final scans decide whether it committed at all."""
        table, key, value = record["marker"]
        query = f"SELECT count(*) FROM {table} WHERE id = {key} AND balance >= {value}"
        high = None
        rows_after_commit: dict[str, list[list[int]]] | None = None
        while time.monotonic() < min(record["end"] + 45, max(self.deadline, record["end"]) + 8) and rows_after_commit is None:
            time.sleep(0.7)
            connection = None
            try:
                connection = Connection(random.choice(self.ports), 2)
                if high is None and connection.fetch_rows(query)[0][0]:
                    high = connection.fetch_rows(SHOW_SNAPSHOT)[0][0]
                while high and high - low > 1:
                    middle = (low + high) // 2
                    connection.run_simple(f"SET tessel.read_timestamp = '{middle}'")
                    low, high = (low, middle) if connection.fetch_rows(query)[0][0] else (middle, high)
                if high:
                    connection.run_simple(f"SET tessel.read_timestamp = '{high}'")
                    rows_after_commit = {name: connection.fetch_rows(format_literal(["scan_table", name]))
                                         for name in {operation[1] for operation in record["operations"] if not is_write_only_operation(operation)} & set(TABLES)}
            except SqlError as error:
                if error.code == "72000" and high:
                    break
            finally:
                if connection:
                    connection.close()
        self.recorder.append_record({"type": "resolution", "id": record["id"], "low": low, "high": high, "rows_after_commit": rows_after_commit or {}})

    def run_statement(self, record_type: str, text: str, timeout: str = "10s") -> list[Any]:
        connection = self.get_connection({"statement_timeout": timeout})
        record: Record = {"type": record_type, "text": text, "gateway": self.gateway, "error": None, "rows": [], "start": time.monotonic()}
        try:
            record["rows"] = connection.fetch_rows(text)
        except SqlError as error:
            record["error"], record["message"] = error.code, error.message
            self.drop_connection()
        self.recorder.append_record(record | {"end": time.monotonic()})
        return record["rows"]
