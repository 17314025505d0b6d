"""Times statements on a local Tessel cluster and on DuckDB."""

import dataclasses
import math
import time

import duckdb

from .cluster import Cluster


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


def measure_tessel(cluster: Cluster, statements: list[str], seconds: float) -> tuple[float, float, float]:
    """Returns the mean CPU seconds and elapsed seconds of a statement, and the cores that writes use."""
    cores_before = cluster.measure_background_cores(seconds / 2)
    start_cpu, start_time, statement_count = cluster.read_cpu_seconds(), time.monotonic(), 0
    batch = statements
    while time.monotonic() - start_time < seconds:
        cluster.run_sql(batch)
        statement_count += len(batch)
        # Each psql runs for about a third of the measurement, so that its start matters little.
        batch_count = statement_count / (time.monotonic() - start_time) * seconds / 3
        batch = statements * max(1, int(batch_count / len(statements)))
    cpu_seconds, elapsed_seconds = cluster.read_cpu_seconds() - start_cpu, time.monotonic() - start_time
    cores = (cores_before + cluster.measure_background_cores(seconds / 2)) / 2
    return (cpu_seconds - cores * elapsed_seconds) / statement_count, elapsed_seconds / statement_count, cores
