"""The scan and heavy queries of the ledger workload."""

import argparse
import concurrent.futures
import os
import pathlib
import random
import re
import time

import duckdb

from .cluster import Cluster
from .measurement import Query

LEDGER_DIRECTORY = pathlib.Path(__file__).parents[2] / "internal/workload/ledger"
KEY_LENGTHS = {"merchants": 1, "accounts": 1, "transfers": 3, "entries": 3}
PARAMETER_SET_COUNT = 8
HISTORY_DAYS = 30
# The parameters of each query, as ranges. "since" is in hours before the newest transfer.
SINCE = ("since", 0, HISTORY_DAYS * 24)
RISK_SCORE = ("integer", 0, 100)
PARAMETERS: dict[str, list[tuple[str, int, int]]] = {
    "total_balance": [],
    "trial_balance": [SINCE],
    "risk_by_channel": [RISK_SCORE, ("integer", 0, 10_000)],
    "largest_risky_transfers": [RISK_SCORE, SINCE],
    "fees_by_category": [SINCE, ("integer", 1, 6)],
    "card_velocity": [SINCE, ("integer", 2, 21)],
    "full_reconciliation": [],
}
HEAVY_QUERIES = ["card_velocity", "full_reconciliation"]


def load_tables(cluster: Cluster, database: duckdb.DuckDBPyConnection, directory: pathlib.Path, _: argparse.Namespace) -> None:
    """Copies Tessel's rows to DuckDB."""
    database.execute((LEDGER_DIRECTORY / "schema.sql").read_text())
    with concurrent.futures.ThreadPoolExecutor() as pool:
        list(pool.map(lambda table: copy_table(cluster, database.cursor(), directory / f"{table}.csv", table), KEY_LENGTHS))


def copy_table(cluster: Cluster, database: duckdb.DuckDBPyConnection, pipe_path: pathlib.Path, table: str) -> None:
    """Replaces an empty table with a copy that has no primary key and is in key order, which is DuckDB's best case for scans."""
    columns = {name: column_type for name, column_type, *_ in database.execute(f"DESCRIBE {table}").fetchall()}
    order = ", ".join(list(columns)[: KEY_LENGTHS[table]])
    os.mkfifo(pipe_path)
    with concurrent.futures.ThreadPoolExecutor() as pool:
        export = pool.submit(cluster.run_sql, [f"\\copy {table} TO '{pipe_path}' csv"])
        rows = f"read_csv('{pipe_path}', columns = {columns}, header = false, auto_detect = false)"
        database.execute(f"CREATE OR REPLACE TABLE {table} AS FROM {rows} ORDER BY {order}")
        export.result()


def list_statements(name: str, end_time: str) -> list[str]:
    """Returns the query with parameters that cover their ranges evenly."""
    match = re.search(rf'name: "{name}".*?`(.*?)`', (LEDGER_DIRECTORY / "queries.go").read_text(), re.DOTALL)
    if match is None:
        raise SystemExit(f"queries.go has no query called {name}")
    statements = [match.group(1)] * (PARAMETER_SET_COUNT if PARAMETERS[name] else 1)
    for position, (kind, low, high) in enumerate(PARAMETERS[name], 1):
        values = [int(low + (high - low) * (i + 0.5) / PARAMETER_SET_COUNT) for i in range(PARAMETER_SET_COUNT)]
        random.Random(position).shuffle(values)
        literals = [f"timestamptz '{end_time}' - interval '{value} hours'" if kind == "since" else str(value) for value in values]
        statements = [statement.replace(f"${position}", f"({literal})") for statement, literal in zip(statements, literals)]
    return statements


def list_queries(cluster: Cluster) -> list[Query]:
    end_time = cluster.run_sql(["SELECT max(created_at) FROM transfers"]).strip()
    return [Query(name, "heavy" if name in HEAVY_QUERIES else "scan", list_statements(name, end_time)) for name in PARAMETERS]


def list_write_commands(cluster: Cluster, options: argparse.Namespace) -> list[list[str]]:
    commands = [
        ["ledger", "run", "--write-rate", str(options.write_rate), "--query-rate", "0", "--seed", str(int(time.time()))],
        ["churn", "--rate", "20"],
    ]
    return [[options.tessel, "workload", *command, "--url", cluster.url, "--duration", "1h"] for command in commands]
