#!/usr/bin/env python3
"""Kills a cluster of an earlier release under load, opens its disks with a later one, and restores its backup into a new cluster.

Exit code: 0 if both have exactly the expected transfers, 1 if not, 2 if the harness failed.
"""
import argparse
import collections
import contextlib
import itertools
import os
import pathlib
import random
import shutil
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from collections.abc import Iterator

sys.dont_write_bytecode = True
from client import UNKNOWN_CODES, Recorder
from cluster import Cluster, enter_namespaces
from faults import FaultDriver
from pgclient import Connection, SqlError

ACCOUNT_COUNT, LOADED_COUNT, WRITER_COUNT = 1000, 20000, 12
SETUP = [
    "CREATE TABLE account (id bigint PRIMARY KEY, balance numeric(18,2) NOT NULL, name text UNIQUE)",
    "CREATE TABLE transfer (id bigint PRIMARY KEY, serial_number bigserial UNIQUE, source bigint, target bigint, amount bigint CHECK (amount >= 0), "
    "created_at timestamptz DEFAULT now(), note text DEFAULT repeat('x', 100))", "CREATE INDEX transfer_source ON transfer (source)",
    "CREATE VIEW volume AS SELECT count(*) AS transfer_count, sum(amount)::bigint AS amount FROM transfer", "CREATE ROLE auditor LOGIN", "GRANT SELECT ON volume TO auditor",
    f"INSERT INTO account SELECT n, 0, 'account ' || n FROM generate_series(0, {ACCOUNT_COUNT - 1}) n",
    f"INSERT INTO transfer (id, source, target, amount) SELECT -n, 0, 0, 0 FROM generate_series(1, {LOADED_COUNT}) n",
]
TRANSFER = ["INSERT INTO transfer (id, source, target, amount) VALUES ($1, $2, $3, $4)", "UPDATE account SET balance = balance + $2 WHERE id = $1"]


def get_transfer(transfer_id: int) -> list[int]:
    """Return the row of a transfer. The sources are skewed."""
    generator = random.Random(transfer_id)
    return [transfer_id, int(ACCOUNT_COUNT ** generator.random()) - 1, generator.randrange(ACCOUNT_COUNT), generator.randrange(1000)] if transfer_id > 0 else [transfer_id, 0, 0, 0]


class Load:
    """Transfers, of which some leave their locks, beside scans and region changes."""

    def __init__(self) -> None:
        self.ids, self.is_stopped = itertools.count(1), threading.Event()
        self.acknowledged_ids, self.possible_ids = set(range(-LOADED_COUNT, 0)), set(range(-LOADED_COUNT, 0))

    def send_transfer(self, connection: Connection) -> None:
        transfer_id, source, target, amount = row = get_transfer(next(self.ids))
        fault = random.choice(("abandon_before_primary", "abandon_after_primary")) if random.random() < 0.01 and source > 100 else None
        connection.run_simple(f"SET tessel.commit_fault = {fault}" if fault else "RESET tessel.commit_fault")
        self.possible_ids.add(transfer_id)
        try:
            connection.run_pipeline([(TRANSFER[0], row), (TRANSFER[1], [source, -amount]), (TRANSFER[1], [target, amount])])
            self.acknowledged_ids.add(transfer_id)
        except SqlError as error:
            if error.code not in UNKNOWN_CODES:
                self.possible_ids.remove(transfer_id)
            raise

    def change_region(self, connection: Connection) -> None:
        region_id = random.choice(connection.fetch_rows("SELECT * FROM volume; SELECT sum(balance) FROM account; SELECT region_id FROM tessel.regions"))[0]
        connection.run_simple(f"CALL tessel.{random.choice(('split', 'merge', 'move'))}_region({region_id})")

    def run_client(self, index: int, port: int) -> None:
        while not self.is_stopped.wait(0.02):
            with contextlib.suppress(SqlError), contextlib.closing(Connection(port, 30)) as connection:
                while not self.is_stopped.is_set():
                    (self.send_transfer if index < WRITER_COUNT else self.change_region)(connection)

    @contextlib.contextmanager
    def run_clients(self, cluster: Cluster) -> Iterator[None]:
        self.is_stopped.clear()
        threads = [threading.Thread(target=self.run_client, args=[index, cluster.gateway_ports[index % 3]]) for index in range(WRITER_COUNT + 2)]
        for thread in threads:
            thread.start()
        try:
            yield
        finally:
            self.is_stopped.set()
            for thread in threads:
                thread.join()


def run_command(cluster: Cluster, *arguments: object) -> None:
    url = f"postgres://tessel@127.0.0.1:{cluster.gateway_ports[0]}/tessel?sslmode=disable"
    result = subprocess.run([cluster.binary, *map(str, arguments), "--url", url], capture_output=True, text=True, timeout=300)
    assert result.returncode == 0, f"{arguments} has failed: {(result.stdout + result.stderr)[-2000:]}"


def start_cluster(cluster: Cluster) -> None:
    cluster.start_nodes(cluster.names)
    reason = FaultDriver(cluster, 0, Recorder(cluster.directory / "exits.jsonl"), None).wait_for_recovery()
    assert not reason, f"the cluster is not healthy: {reason}"


def check_ledger(step: str, cluster: Cluster, required_ids: set[int], possible_ids: set[int]) -> set[int]:
    """Require the same whole transfers on every way of reading. Return their IDs."""
    stored_ids = {row[0] for row in cluster.fetch_rows("SELECT id FROM transfer", 60)}
    assert required_ids <= stored_ids, f"{step}: acknowledged transfers are missing: {sorted(required_ids - stored_ids)[:10]}"
    assert stored_ids <= possible_ids, f"{step}: failed or later transfers are stored: {sorted(stored_ids - possible_ids)[:10]}"
    transfers, balances = [get_transfer(transfer_id) for transfer_id in sorted(stored_ids)], collections.Counter[int]()
    for _, source, target, amount in transfers:
        balances[source] -= amount
        balances[target] += amount
    expected_results = {"SELECT id, source, target, amount FROM transfer ORDER BY id": transfers,
                        "SELECT id, balance::bigint FROM account ORDER BY id": [[key, balances[key]] for key in range(ACCOUNT_COUNT)],
                        "SELECT id FROM transfer WHERE source = 1 ORDER BY id": [row[:1] for row in transfers if row[1] == 1],
                        "SELECT count(DISTINCT serial_number), sum(length(note)), (max(serial_number) < nextval('transfer_serial_number_seq'))::int FROM transfer":
                            [[len(transfers), 100 * len(transfers), 1]]}
    for (text, expected), replica_read, use_segments in itertools.product(expected_results.items(), ("leader", "follower"), ("on", "off")):
        actual = cluster.fetch_rows(f"SET tessel.replica_read = {replica_read}; SET tessel.use_segments = {use_segments}; {text}", 60)
        assert actual == expected, f"{step}: wrong result of {text} with replica_read {replica_read} and use_segments {use_segments}"
    with contextlib.closing(Connection(cluster.gateway_ports[1], user="auditor")) as connection:
        assert connection.fetch_rows("SELECT * FROM volume") == [[len(transfers), sum(row[3] for row in transfers)]], f"{step}: wrong result of the view"
    run_command(cluster, "verify")
    print(f"{step}: {len(stored_ids) - LOADED_COUNT} transfers, of which {len(required_ids) - LOADED_COUNT} were required", flush=True)
    return stored_ids


@contextlib.contextmanager
def create_cluster(binary: str, arguments: argparse.Namespace, directory: pathlib.Path) -> Iterator[Cluster]:
    directory.mkdir()
    cluster = Cluster(os.path.abspath(binary), arguments.base_port, directory, arguments.stores, ["--region-size", "256KiB", "--retention", "20s"], [], has_peer_ports=False)
    try:
        start_cluster(cluster)
        yield cluster
    finally:
        cluster.stop_nodes(cluster.names)
        cluster.delete_disks()


def check_upgrade(arguments: argparse.Namespace, directory: pathlib.Path) -> None:
    load = Load()
    with create_cluster(arguments.old_binary, arguments, directory / "upgraded") as cluster:
        for text in SETUP:
            cluster.fetch_rows(text, 60)
        with load.run_clients(cluster):
            time.sleep(arguments.load_seconds / 2)
            ids_before_backup = set(load.acknowledged_ids)
            run_command(cluster, "backup", "create", directory / "backup")
            next_id_after_backup = next(load.ids)
            time.sleep(arguments.load_seconds / 2)
            cluster.stop_nodes(cluster.names)
        cluster.binary = os.path.abspath(arguments.new_binary)
        start_cluster(cluster)
        load.acknowledged_ids = check_ledger("after the upgrade", cluster, load.acknowledged_ids, load.possible_ids)
        load.possible_ids = set(load.acknowledged_ids)
        with load.run_clients(cluster):
            time.sleep(arguments.load_seconds)
            cluster.stop_nodes(cluster.names)
        start_cluster(cluster)
        stored_ids = check_ledger("after more load and a second kill", cluster, load.acknowledged_ids, load.possible_ids)
    with create_cluster(arguments.new_binary, arguments, directory / "restored") as cluster:
        run_command(cluster, "backup", "restore", directory / "backup")
        check_ledger("after the restore", cluster, ids_before_backup, {transfer_id for transfer_id in stored_ids if transfer_id < next_id_after_backup})


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old_binary")
    parser.add_argument("new_binary")
    parser.add_argument("base_port", type=int)
    parser.add_argument("--stores", type=int, default=6)
    parser.add_argument("--load-seconds", type=float, default=25, help="duration of the load on each release; the retention is 20 s")
    arguments = parser.parse_args()
    enter_namespaces()
    directory = pathlib.Path(tempfile.mkdtemp(prefix="tessel-upgrade-"))
    try:
        check_upgrade(arguments, directory)
    except (AssertionError, SqlError) as error:
        print(f"{error}\nlogs: {directory}")
        return 1
    shutil.rmtree(directory)
    return 0


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception:
        traceback.print_exc()
        sys.exit(2)
