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


def is_same_value(actual: str, expected: object) -> bool:
    try:
        return math.isclose(float(actual), float(str(expected)), rel_tol=1e-11)
    except ValueError:
        return actual == ("" if expected is None else str(expected))


def measure_duckdb(cluster: Cluster, database: duckdb.DuckDBPyConnection, statements: list[str]) -> float:
    """Returns the mean CPU seconds of a statement in the faster of two runs, and checks one answer against Tessel's."""
    expected = database.execute(statements[0]).fetchall()
    actual = [line.split("|") for line in cluster.run_sql(statements[:1]).splitlines()]
    if len(actual) != len(expected) or not all(all(map(is_same_value, *rows)) for rows in zip(actual, expected)):
        raise SystemExit(f"Tessel returned {actual[:3]} and DuckDB {expected[:3]} for: {statements[0]}")
    run_seconds = []
    for _ in range(2):
        start_cpu = time.process_time()
        for statement in statements:
            database.execute(statement).fetchall()
        run_seconds.append(time.process_time() - start_cpu)
    return min(run_seconds) / len(statements)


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
