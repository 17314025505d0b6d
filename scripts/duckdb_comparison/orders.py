"""Queries over data unlike the ledger's: random UUID keys, text keys, NULLs, wide numerics and random updates."""

import argparse
import pathlib

import duckdb

from .cluster import Cluster
from .generated import build_pgbench_command, copy_tables, read_queries
from .measurement import Query

CUSTOMER_COUNT = 50_000
SCHEMA = [
    "DROP TABLE IF EXISTS orders, customers",
    "CREATE TABLE customers (name text PRIMARY KEY, tier text NOT NULL, city text, credit_limit numeric(12,2))",
    """CREATE TABLE orders (
        order_id uuid PRIMARY KEY, customer text NOT NULL, status text NOT NULL, region text, ordered_on date NOT NULL,
        shipped_at timestamp, quantity integer NOT NULL, price numeric(12,2) NOT NULL, tokens numeric(38,18) NOT NULL,
        discount double precision, is_gift boolean NOT NULL, note text)""",
]
# hash(i, n) is the nth random number of row i.
CUSTOMERS = f"""
    SELECT 'customer ' || substr(md5(i::text), 1, 12) AS name, ['gold', 'silver', 'bronze'][1 + i % 3] AS tier,
        CASE WHEN i % 10 > 0 THEN 'city ' || hash(i, 1) % 500 END AS city,
        CASE WHEN i % 4 > 0 THEN (hash(i, 2) % 10000000 * 0.01)::numeric(12,2) END AS credit_limit
    FROM range({CUSTOMER_COUNT}) t(i) ORDER BY name"""
ORDERS = f"""
    SELECT md5(i::text)::uuid AS order_id, 'customer ' || substr(md5((hash(i, 1) % {CUSTOMER_COUNT})::text), 1, 12) AS customer,
        ['new', 'paid', 'shipped', 'shipped', 'shipped', 'returned'][1 + (hash(i, 2) % 6)::integer] AS status,
        CASE WHEN hash(i, 3) % 5 > 0 THEN 'region ' || hash(i, 4) % 30 END AS region,
        date '2020-01-01' + (hash(i, 5) % 2000)::integer AS ordered_on,
        CASE WHEN hash(i, 6) % 3 > 0 THEN ordered_on + to_seconds(hash(i, 7) % 864000) END AS shipped_at,
        (1 + hash(i, 8) % 50)::integer AS quantity, (hash(i, 9) % 100000 * 0.01)::numeric(12,2) AS price,
        (hash(i, 10) % 1000000 || '.' || hash(i, 11) % 1000000000000000000)::numeric(38,18) AS tokens,
        CASE WHEN hash(i, 12) % 2 > 0 THEN hash(i, 13) % 1000000 / 4000000 END AS discount, hash(i, 14) % 10 = 0 AS is_gift,
        CASE WHEN hash(i, 15) % 2 > 0 THEN 'note ' || substr(md5((-i)::text), 1, 8 + (hash(i, 16) % 24)::integer) END AS note
    FROM range($1) t(i) ORDER BY order_id"""
# Both systems run this before the answers are compared, so that Tessel's rows have several versions.
UPDATES = [f"UPDATE orders SET status = 'returned', price = price + 1 WHERE quantity = {quantity}" for quantity in range(1, 6)]


def load_tables(cluster: Cluster, database: duckdb.DuckDBPyConnection, directory: pathlib.Path, options: argparse.Namespace) -> None:
    """Generates the rows in DuckDB and copies them to Tessel."""
    database.execute(f"CREATE TABLE customers AS {CUSTOMERS}")
    database.execute(f"CREATE TABLE orders AS {ORDERS}", [options.rows])
    cluster.run_sql(SCHEMA)
    copy_tables(cluster, database, directory, ["customers", "orders"])
    cluster.run_sql([*UPDATES, "ANALYZE"])
    for update in UPDATES:
        database.execute(update)
    database.execute("CREATE OR REPLACE TABLE orders AS FROM orders ORDER BY order_id")


def list_queries(_: Cluster) -> list[Query]:
    return read_queries("orders_queries.sql")


def list_write_commands(cluster: Cluster, options: argparse.Namespace) -> list[list[str]]:
    return [build_pgbench_command(cluster, "orders_update.sql", options.write_rate, options.rows)]
