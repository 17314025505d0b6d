"""Prints what psycopg and SQLAlchemy see of the server at the URL in the first argument."""

import datetime
import decimal
import sys

import psycopg
import sqlalchemy as sa


def run_psycopg(url):
    with psycopg.connect(url) as connection, connection.cursor() as cursor:
        cursor.execute("CREATE TABLE python_rows (id int PRIMARY KEY, amount numeric, day date)")
        rows = [(i, decimal.Decimal(i) / 4, datetime.date(2027, 1, i)) for i in range(1, 11)]
        cursor.executemany("INSERT INTO python_rows VALUES (%s, %s, %s)", rows[:7])
        with cursor.copy("COPY python_rows FROM STDIN") as copy:
            for row in rows[7:]:
                copy.write_row(row)
        try:
            with connection.transaction():
                cursor.execute("INSERT INTO python_rows VALUES (%s)", [1])
        except psycopg.errors.UniqueViolation as error:
            print(error.diag.constraint_name)
        print(cursor.execute("SELECT * FROM python_rows WHERE id = ANY(%s) ORDER BY id", [[2, 9]], binary=True).fetchall())
        with connection.cursor(name="server_side") as server_cursor:
            server_cursor.execute("SELECT id FROM python_rows WHERE id > %s ORDER BY id", [3])
            print(server_cursor.fetchmany(2), server_cursor.fetchall())
        connection.rollback()


def run_sqlalchemy(url):
    engine = sa.create_engine(url.replace("postgres://", "postgresql+psycopg://"))
    metadata = sa.MetaData()
    table = sa.Table(
        "python_items",
        metadata,
        sa.Column("id", sa.Integer, primary_key=True),
        sa.Column("name", sa.String(20), nullable=False, unique=True),
        sa.Column("price", sa.Numeric(8, 2), index=True),
        sa.Column("created_at", sa.DateTime(timezone=True), server_default=sa.func.now()),
        sa.CheckConstraint("id > 0", name="positive_id"),
    )
    metadata.create_all(engine)
    with engine.begin() as connection:
        values = [{"name": "a", "price": 1.5}, {"name": "b", "price": None}]
        print(connection.execute(table.insert().returning(table.c.id, sort_by_parameter_order=True), values).all())

    inspector = sa.inspect(engine)
    print(inspector.get_schema_names()[:2], "python_items" in inspector.get_table_names(), inspector.get_view_names())
    print([(column["name"], str(column["type"]), column["nullable"], column["default"]) for column in inspector.get_columns(table.name)])
    print(inspector.get_pk_constraint(table.name), inspector.get_foreign_keys(table.name))
    print([(index["name"], index["unique"], index["column_names"]) for index in inspector.get_indexes(table.name)])
    print(inspector.get_unique_constraints(table.name), inspector.get_check_constraints(table.name))
    reflected = sa.Table(table.name, sa.MetaData(), autoload_with=engine)
    with engine.connect() as connection:
        print(connection.execute(sa.select(reflected.c.name, reflected.c.price).order_by(reflected.c.id)).all())
    metadata.drop_all(engine)


run_psycopg(sys.argv[1])
run_sqlalchemy(sys.argv[1])
