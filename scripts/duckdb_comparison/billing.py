"""Queries over a billing schema: increasing keys, a parent and a child table, a text-keyed dimension, skew and free text."""

import argparse
import pathlib

import duckdb

from .cluster import Cluster
from .generated import build_pgbench_command, copy_tables, read_queries
from .measurement import Query

TENANT_COUNT = 100_000
PRODUCT_COUNT = 20_000
LINES_PER_INVOICE = 3
SCHEMA = [
    "DROP TABLE IF EXISTS invoice_lines, invoices, products, tenants",
    "CREATE TABLE tenants (tenant_id integer PRIMARY KEY, email text NOT NULL, country text NOT NULL, plan text NOT NULL, joined_on date NOT NULL)",
    "CREATE TABLE products (sku text PRIMARY KEY, title text NOT NULL, family text NOT NULL, unit_cost numeric(10,4) NOT NULL)",
    """CREATE TABLE invoices (
        invoice_id bigint PRIMARY KEY, tenant_id integer NOT NULL, issued_at timestamptz NOT NULL, due_on date NOT NULL, paid_on date,
        state text NOT NULL, currency text NOT NULL, total numeric(14,2) NOT NULL, exchange_rate double precision NOT NULL,
        attempt_count smallint NOT NULL, client_address text NOT NULL, callback_url text)""",
    """CREATE TABLE invoice_lines (
        invoice_id bigint, line_number smallint, sku text NOT NULL, units numeric(12,3) NOT NULL, unit_price numeric(10,4) NOT NULL,
        discount_rate numeric(4,2) NOT NULL, tax_rate numeric(4,2) NOT NULL, is_refunded boolean NOT NULL, service_on date NOT NULL,
        PRIMARY KEY (invoice_id, line_number))""",
]
# draw(i, n) is the nth random number of row i. skewed(x, n) is below n, and log-uniform.
MACROS = "CREATE MACRO draw(i, n) AS hash(i * 32 + n); CREATE MACRO skewed(x, n) AS floor(pow(n, x % 1000000 / 1e6))::integer - 1"
TABLES = {
    "tenants": f"""
        SELECT i::integer AS tenant_id, substr(md5(i::text), 1, 10) || '@host' || skewed(draw(i, 1), 2000) || '.example' AS email,
            'country ' || skewed(draw(i, 2), 60) AS country, ['free', 'team', 'team', 'enterprise'][1 + i % 4] AS plan,
            date '2021-01-01' + (draw(i, 3) % 1400)::integer AS joined_on
        FROM range({TENANT_COUNT}) t(i) ORDER BY 1""",
    "products": f"""
        SELECT 'SKU-' || lpad(i::text, 6, '0') AS sku,
            ['basic', 'premium', 'legacy', 'regional'][1 + i % 4] || ' ' || ['storage', 'compute', 'support'][1 + i % 3] || ' ' || md5(i::text) AS title,
            'family ' || draw(i, 1) % 25 AS family, (draw(i, 2) % 500000 * 0.0001)::numeric(10,4) AS unit_cost
        FROM range({PRODUCT_COUNT}) t(i) ORDER BY 1""",
    "invoices": f"""
        SELECT i AS invoice_id, skewed(draw(i, 1), {TENANT_COUNT}) AS tenant_id,
            timestamptz '2025-01-01 00:00:00+00' + to_microseconds(i * (31536000000000 // $row_count) + (draw(i, 2) % 60000000)::bigint) AS issued_at,
            issued_at::date + 30 AS due_on, CASE WHEN draw(i, 3) % 5 > 0 THEN issued_at::date + (draw(i, 4) % 50)::integer END AS paid_on,
            CASE WHEN paid_on IS NULL THEN ['open', 'open', 'void', 'uncollectible'][1 + (draw(i, 5) % 4)::integer] ELSE 'paid' END AS state,
            ['USD', 'EUR', 'GBP', 'JPY', 'BRL', 'INR', 'CHF'][1 + skewed(draw(i, 6), 8)] AS currency,
            (skewed(draw(i, 7), 10000000) * 0.01)::numeric(14,2) AS total, 0.5 + draw(i, 8) % 100000 / 1e5 AS exchange_rate,
            (1 + skewed(draw(i, 9), 9))::smallint AS attempt_count,
            '10.' || draw(i, 10) % 8 || '.' || draw(i, 11) % 256 || '.' || draw(i, 12) % 256 AS client_address,
            CASE WHEN draw(i, 13) % 10 > 0 THEN 'https://host' || skewed(draw(i, 14), 2000) || '.example/' ||
                ['hooks', 'billing/events', 'api/v2/notify'][1 + i % 3] || '?token=' || substr(md5(i::text), 1, 16) END AS callback_url
        FROM range($row_count) t(i) ORDER BY 1""",
    "invoice_lines": f"""
        SELECT i // {LINES_PER_INVOICE} AS invoice_id, (1 + i % {LINES_PER_INVOICE})::smallint AS line_number,
            'SKU-' || lpad(skewed(draw(i, 21), {PRODUCT_COUNT})::text, 6, '0') AS sku, (draw(i, 22) % 50000 * 0.001)::numeric(12,3) AS units,
            (draw(i, 23) % 1000000 * 0.0001)::numeric(10,4) AS unit_price, (draw(i, 24) % 11 * 0.01)::numeric(4,2) AS discount_rate,
            (draw(i, 25) % 21 * 0.01)::numeric(4,2) AS tax_rate, draw(i, 26) % 25 = 0 AS is_refunded,
            date '2025-01-01' + (invoice_id * 365 // $row_count - (draw(i, 27) % 60)::integer)::integer AS service_on
        FROM range($row_count * {LINES_PER_INVOICE}) t(i) ORDER BY 1, 2""",
}


def load_tables(cluster: Cluster, database: duckdb.DuckDBPyConnection, directory: pathlib.Path, options: argparse.Namespace) -> None:
    """Generates the rows in DuckDB and copies them to Tessel."""
    database.execute(f"SET TimeZone = 'UTC'; SET integer_division = true; {MACROS}")
    for table, statement in TABLES.items():
        database.execute(f"CREATE TABLE {table} AS {statement.replace('$row_count', str(options.rows))}")
    cluster.run_sql(SCHEMA)
    copy_tables(cluster, database, directory, list(TABLES))
    cluster.run_sql(["ANALYZE"])


def list_queries(_: Cluster) -> list[Query]:
    return read_queries("billing_queries.sql")


def list_write_commands(cluster: Cluster, options: argparse.Namespace) -> list[list[str]]:
    return [build_pgbench_command(cluster, "billing_writes.sql", options.write_rate, options.rows)]
