"""The shared parts of workloads whose rows DuckDB generates, and whose queries and writes are SQL files."""

import concurrent.futures
import pathlib
import re

import duckdb

from .cluster import Cluster
from .measurement import Query

DIRECTORY = pathlib.Path(__file__).parent
COPY_ROW_COUNT = 100_000


def copy_tables(cluster: Cluster, database: duckdb.DuckDBPyConnection, directory: pathlib.Path, tables: list[str]) -> None:
    """Copies DuckDB's tables to the empty tables of the same names in Tessel."""
    copies = []
    for table in tables:
        [(row_count,)] = database.execute(f"SELECT count(*) FROM {table}").fetchall()
        for first_row in range(0, row_count, COPY_ROW_COUNT):
            path = directory / f"{table}-{first_row}.csv"
            rows = f"FROM {table} WHERE rowid >= {first_row} AND rowid < {first_row + COPY_ROW_COUNT}"
            database.execute(f"COPY ({rows}) TO '{path}' (HEADER false)")
            copies.append([f"\\copy {table} FROM '{path}' csv"])
    with concurrent.futures.ThreadPoolExecutor(max_workers=4) as pool:
        list(pool.map(cluster.run_sql, copies))


def read_queries(file_name: str) -> list[Query]:
    matches = re.findall(r"-- name: (\w+); group: (\w+)\n(.*?);", (DIRECTORY / file_name).read_text(), re.DOTALL)
    return [Query(name, group, [statement]) for name, group, statement in matches]


def build_pgbench_command(cluster: Cluster, file_name: str, write_rate: int, row_count: int) -> list[str]:
    rate_options = ["--protocol=prepared", "--client=32", f"--rate={write_rate}", "--time=3600", "--max-tries=10"]
    return ["pgbench", "--no-vacuum", *rate_options, f"--define=row_count={row_count}", f"--file={DIRECTORY / file_name}", cluster.url]
