"""Times statements on a local Tessel cluster and on DuckDB."""

import concurrent.futures
import dataclasses
import math
import os
import statistics
import time

import duckdb

from .cluster import Cluster

MAX_SESSION_COUNT = 6
SETTLING_SECONDS = 0.1


@dataclasses.dataclass
class Query:
    name: str
    # Each group has its own geometric mean.
    group: str
    # One statement for each set of parameters.
    statements: list[str]


@dataclasses.dataclass
class Result:
    """The mean CPU time of one query's statements."""

    name: str
    group: str
    tessel_ms: float
    duckdb_ms: float

    @property
    def ratio(self) -> float:
        return self.duckdb_ms / self.tessel_ms


def is_same_value(actual: str, expected: object) -> bool:
    if isinstance(expected, bool):
        return actual == ("t" if expected else "f")
    try:
        return math.isclose(float(actual), float(str(expected)), rel_tol=1e-11)
    except ValueError:
        return actual == ("" if expected is None else str(expected))


def check_answer(cluster: Cluster, statement: str, expected: list[tuple[object, ...]]) -> None:
    actual = [line.split("|") for line in cluster.run_sql([statement]).splitlines()]
    if len(actual) != len(expected) or not all(all(map(is_same_value, *rows)) for rows in zip(actual, expected)):
        raise SystemExit(f"Tessel returned {actual[:3]} and DuckDB {expected[:3]} for: {statement}")


def measure_duckdb(cluster: Cluster, database: duckdb.DuckDBPyConnection, statements: list[str]) -> float:
    """Returns the mean CPU seconds of a statement in its fastest run, and checks every answer against Tessel's."""
    total_seconds = 0.0
    for statement in statements:
        run_seconds = []
        for _ in range(2 if len(statements) > 1 else 3):
            start_cpu = time.process_time()
            expected = database.execute(statement).fetchall()
            run_seconds.append(time.process_time() - start_cpu)
        total_seconds += min(run_seconds)
        check_answer(cluster, statement, expected)
    return total_seconds / len(statements)


@dataclasses.dataclass
class Load:
    """The concurrent sessions that run a query, each of which repeats its statements."""

    statements: list[str]
    session_count: int = 1
    repeat_count: int = 1

    def run(self, cluster: Cluster) -> int:
        """Returns the number of statements that were run."""
        with concurrent.futures.ThreadPoolExecutor(self.session_count) as pool:
            list(pool.map(cluster.run_sql, [self.statements * self.repeat_count] * self.session_count))
        return self.session_count * self.repeat_count * len(self.statements)


def choose_load(cluster: Cluster, statements: list[str], seconds: float) -> Load:
    """Returns a load that runs for about a third of seconds, so that the start of psql matters little.

    It uses about a quarter of the cores: with less, the variation of the writes would hide it, and more would delay them.
    """
    start_cpu, start_time = cluster.read_cpu_seconds(), time.monotonic()
    Load(statements, repeat_count=2).run(cluster)
    elapsed_seconds = time.monotonic() - start_time
    core_count = (cluster.read_cpu_seconds() - start_cpu) / elapsed_seconds
    session_count = min(round((os.cpu_count() or 1) / 4 / core_count), MAX_SESSION_COUNT)
    return Load(statements, max(session_count, 1), max(int(seconds / 3 / (elapsed_seconds / 2)), 1))


def measure_tessel(cluster: Cluster, load: Load, seconds: float) -> tuple[float, float, float]:
    """Returns the mean CPU seconds and elapsed seconds of a statement, and the cores that writes use."""
    background_cores = [cluster.measure_background_cores(seconds / 4)]
    cpu_seconds, elapsed_seconds, statement_count = 0.0, 0.0, 0
    while elapsed_seconds < seconds:
        start_cpu, start_time = cluster.read_cpu_seconds(), time.monotonic()
        statement_count += load.run(cluster)
        cpu_seconds += cluster.read_cpu_seconds() - start_cpu
        run_seconds = time.monotonic() - start_time
        elapsed_seconds += run_seconds
        # Writes that the queries have delayed must not count as background.
        time.sleep(SETTLING_SECONDS)
        background_cores.append(cluster.measure_background_cores(min(run_seconds, seconds) / 2))
    core_count = statistics.median(background_cores)
    return (cpu_seconds - core_count * elapsed_seconds) / statement_count, elapsed_seconds * load.session_count / statement_count, core_count
