"""Clients of the features that the model lacks: partitions, foreign keys, advisory locks and subscriptions. feature_checks.py checks their records."""
import contextlib
import glob
import os
import shutil
import subprocess
import threading
import time

from client import SHOW_TIMESTAMPS, Client, Record, Recorder
from cluster import Cluster
from disks import SHARED_MEMORY
from pgclient import Connection, SqlError

PARTITION_RETENTION_SECONDS, OWNER_COUNT, COUNTER_COUNT = 8, 6, 2
SOURCE_ACCOUNT_COUNT, JOURNAL_LENGTH, PUBLISHER_CRASH_INTERVAL = 50, 300, 2500
CATCH_UP_TIMEOUT_SECONDS = 90

# Client method -> (client count, mean think time in seconds).
CLIENTS = {"write_postings": (3, 0.1), "read_postings": (2, 0.15), "change_references": (4, 0.08), "count_orphans": (1, 0.1), "take_ticket": (4, 0.1),
           "read_subscriber": (2, 0.1)}
SOURCE_TABLES = ["CREATE TABLE source_account (id bigint PRIMARY KEY, balance bigint NOT NULL)", "CREATE TABLE source_journal (id bigint PRIMARY KEY, padding text)"]
SETUP = [
    "CREATE TABLE posting (id bigint, created_at timestamptz, PRIMARY KEY (id, created_at)) PARTITION BY RANGE (created_at) "
    f"WITH (partition_interval = '10 seconds', partition_premake = 12, partition_retention = '{PARTITION_RETENTION_SECONDS} seconds')",
    "CREATE TABLE owner (id bigint PRIMARY KEY)",
    "CREATE TABLE card (id bigint PRIMARY KEY, owner_id bigint NOT NULL REFERENCES owner ON DELETE CASCADE ON UPDATE CASCADE)", "CREATE INDEX ON card (owner_id)",
    "CREATE TABLE loan (id bigint PRIMARY KEY, owner_id bigint NOT NULL REFERENCES owner DEFERRABLE INITIALLY DEFERRED)",
    "CREATE TABLE counter (id bigint PRIMARY KEY, value bigint)", f"INSERT INTO counter SELECT n, 0 FROM generate_series(0, {COUNTER_COUNT - 1}) n",
    *SOURCE_TABLES,
]
READ_SOURCE = "SELECT coalesce(max(id), 0), count(*), coalesce(sum(id), 0), (SELECT sum(id * balance) FROM source_account) FROM source_journal"


def get_source_transfer(number: int) -> tuple[int, int]:
    """Return the accounts from and to which the publisher's transaction with that number moves that amount."""
    return number * number % SOURCE_ACCOUNT_COUNT, number * 7 % SOURCE_ACCOUNT_COUNT


class FeatureClient(Client):
    def record_statements(self, record_type: str, texts: list[str], **extra_fields: object) -> Record:
        """Send each text as a query string, and record the rows of its last statement. {} stands for the first value of the previous result."""
        settings = {"tessel.replica_read": self.random.choice(("any", "follower")), "tessel.use_segments": self.random.choice(("on", "on", "off"))}
        connection = self.get_connection(settings)
        record: Record = {"type": record_type, "texts": texts, "gateway": self.gateway, "error": None, "results": [], **extra_fields, "start": time.monotonic()}
        try:
            for text in texts:
                record["results"].append(connection.fetch_rows(text.format(record["results"][-1][0][0]) if "{}" in text else text))
            record["end"] = time.monotonic()
            with contextlib.suppress(SqlError):
                record["read_ts"], record["commit_ts"] = (rows[0][0] for _, rows in connection.run_simple(SHOW_TIMESTAMPS))
        except SqlError as error:
            record["error"], record["message"], record["end"] = error.code, error.message, time.monotonic()
        if "read_ts" not in record:
            self.drop_connection()
        self.recorder.append_record(record | {"wall_time": time.time()})
        return record

    def write_postings(self) -> None:
        """Insert a pair of rows into two partitions, and sometimes move one to a later partition."""
        key, created_at = next(self.ids), time.time()
        insert = f"INSERT INTO posting VALUES ({key}, to_timestamp({created_at})), ({-key}, to_timestamp({created_at + 10}))"
        self.record_statements("posting_insert", self.random.choice(([insert], ["BEGIN", insert, "COMMIT"])), key=key, created_at=created_at)
        if self.random.random() < 0.3:
            self.record_statements("feature_write", [f"UPDATE posting SET created_at = created_at + interval '7 seconds' WHERE id = {key}"])

    def read_postings(self) -> None:
        self.record_statements("posting_read", ["SELECT id FROM posting"])

    def change_references(self) -> None:
        def choose_statement() -> str:
            owner, other, key = self.random.randrange(OWNER_COUNT), self.random.randrange(OWNER_COUNT), next(self.ids)
            return self.random.choice((
                *[f"INSERT INTO owner VALUES ({owner}) ON CONFLICT DO NOTHING", f"INSERT INTO card VALUES ({key}, {owner})", f"DELETE FROM owner WHERE id = {owner}",
                  f"DELETE FROM loan WHERE owner_id = {owner}"] * 2, f"INSERT INTO loan VALUES ({key}, {owner})", f"UPDATE owner SET id = {other} WHERE id = {owner}",
                f"UPDATE card SET owner_id = {other} WHERE owner_id = {owner}"))
        texts = [choose_statement() for _ in range(self.random.choice((1, 1, 2)))]
        self.record_statements("feature_write", self.random.choice((["; ".join(texts)], ["BEGIN", *texts, "COMMIT"], ["BEGIN ISOLATION LEVEL REPEATABLE READ", *texts, "COMMIT"])))

    def count_orphans(self) -> None:
        """The set difference keeps a planner from trusting the constraint."""
        self.record_statements("orphans", ["(SELECT owner_id FROM card UNION ALL SELECT owner_id FROM loan) EXCEPT SELECT id FROM owner"])

    def take_ticket(self) -> None:
        """Only the advisory lock protects the counter between its read and its write."""
        key = self.random.randrange(COUNTER_COUNT)
        read, write = f"SELECT value FROM counter WHERE id = {key}", f"UPDATE counter SET value = {{}} + 1 WHERE id = {key}"
        self.record_statements("ticket", self.random.choice((["BEGIN; SET LOCAL lock_timeout = '20s'; " + f"SELECT pg_advisory_xact_lock({key})", read, write + "; COMMIT"],
                                                             ["SET LOCAL lock_timeout = '20s'; " + f"SELECT pg_advisory_lock({key})", read, write, "SELECT pg_advisory_unlock_all()"])), key=key)

    def read_subscriber(self) -> None:
        self.record_statements("subscriber_read", [READ_SOURCE])


class Publisher:
    """A PostgreSQL with one writer, whose transaction N depends only on N. It crashes now and then."""

    def __init__(self, port: int):
        self.port, self.directory = port, SHARED_MEMORY / "publisher"
        self.writer: threading.Thread | None = None

    def run_program(self, name: str, *arguments: object) -> None:
        path = shutil.which(name, path=os.pathsep.join([*glob.glob("/usr/lib/postgresql/*/bin"), os.environ["PATH"]]))
        subprocess.run([path or name, *map(str, arguments)], check=True, user="nobody", cwd="/", stdout=subprocess.DEVNULL)

    def control_server(self, action: str) -> None:
        self.run_program("pg_ctl", action, "-D", self.directory, "-m", "immediate", "-l", self.directory / "log",
                         "-o", f"-p {self.port} -k {self.directory} -c wal_level=logical -c listen_addresses=127.0.0.1")

    def fetch_rows(self, text: str) -> list[list[int]]:
        with contextlib.closing(Connection(self.port, has_settings=False)) as connection:
            return connection.fetch_rows(text)

    def start_server(self) -> None:
        self.run_program("initdb", "-D", self.directory, "-U", "tessel", "-A", "trust", "--no-sync", "--no-locale", "-E", "UTF8")
        self.control_server("start")
        self.run_program("createdb", "-h", "127.0.0.1", "-p", self.port, "-U", "tessel", "tessel")
        self.fetch_rows("; ".join([*SOURCE_TABLES, f"INSERT INTO source_account SELECT n, 0 FROM generate_series(0, {SOURCE_ACCOUNT_COUNT - 1}) n",
                                   "CREATE PUBLICATION source FOR ALL TABLES"]))

    def stop_server(self) -> None:
        if (self.directory / "postmaster.pid").exists():
            self.control_server("stop")

    def start_subscription(self, cluster: Cluster, duration_seconds: float) -> None:
        """Start the writer, and return once cluster has copied the tables beside it. Earlier snapshots have no promise."""
        self.writer = threading.Thread(target=self.write_transactions, args=[time.monotonic() + duration_seconds], daemon=True)
        self.writer.start()
        cluster.fetch_rows(f"CREATE SUBSCRIPTION source CONNECTION 'postgres://tessel@127.0.0.1:{self.port}/tessel?sslmode=disable' PUBLICATION source", 60)
        while (state := cluster.fetch_rows("SELECT state FROM tessel.subscriptions", 60)[0][0]) != "streaming":
            if state == "stopped" or not self.writer.is_alive():
                raise RuntimeError(f"the subscription has not finished its copy, and has the state {state}")
            time.sleep(0.2)

    def write_transactions(self, deadline: float) -> None:
        while time.monotonic() < deadline:
            last_number = self.fetch_rows(READ_SOURCE)[0][0]
            with contextlib.closing(Connection(self.port, has_settings=False)) as connection:
                for number in range(last_number + 1, last_number + PUBLISHER_CRASH_INTERVAL):
                    source, target = get_source_transfer(number)
                    connection.run_simple(f"UPDATE source_account SET balance = balance - {number} WHERE id = {source}; INSERT INTO source_journal VALUES ({number}, repeat('z', 500)); "
                                          f"DELETE FROM source_journal WHERE id = {number - JOURNAL_LENGTH}; UPDATE source_account SET balance = balance + {number} WHERE id = {target}")
                    time.sleep(0.015)
                    if time.monotonic() > deadline:
                        return
            self.control_server("restart")

    def record_final_position(self, cluster: Cluster, recorder: Recorder) -> None:
        if self.writer:
            self.writer.join()
        expected, deadline = self.fetch_rows(READ_SOURCE), time.monotonic() + CATCH_UP_TIMEOUT_SECONDS
        while (actual := cluster.fetch_rows(READ_SOURCE, 30)) != expected and time.monotonic() < deadline:
            time.sleep(0.5)
        recorder.append_record({"type": "subscriber_end", "expected": expected, "actual": actual, "state": cluster.fetch_rows("SELECT state, error FROM tessel.subscriptions", 30)})
