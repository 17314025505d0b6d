"""A multi-version model of the database, and the meaning of each operation on it."""
import bisect
import collections
import copy
import functools
from typing import Any, Protocol

from operations import MAX_BIGINT, Operation, Row, build_initial_rows

Rows = dict[int, Row]
# (table, id) -> the new row, or None for a deletion.
Writes = dict[tuple[str, int], Row | None]
# [row count of the command tag, rows]
Result = list[Any]
ResultRows = list[list[int]]
# (row count, sum of the balances, sum of the ids)
Totals = tuple[int, int, int]

# The key of the row that a table's pseudo-table TABLE.extra has while the table has the column extra.
COLUMN_KEY = 0


class ModelError(Exception):
    """The operation must fail. The argument is the SQLSTATE."""


def adjust_totals(totals: Totals, key: int, old_row: Row | None, new_row: Row | None) -> Totals:
    added_count = bool(new_row) - bool(old_row)
    return totals[0] + added_count, totals[1] + (new_row[0] if new_row else 0) - (old_row[0] if old_row else 0), totals[2] + added_count * key


def overlay_rows(rows: Rows, changes: dict[int, Row | None]) -> Rows:
    return {key: row for key, row in (rows | changes).items() if row} if changes else rows


class Table:
    """All versions of a table. Commits must be applied in the order of their timestamps."""

    def __init__(self) -> None:
        self.newest_rows: Rows = {}
        self.versions: dict[int, list[tuple[int, Row | None]]] = {}
        # One element for each commit: its timestamp, the rows that it replaced, and the totals after it.
        self.commit_timestamps: list[int] = [0]
        self.replaced_rows: list[dict[int, Row | None]] = [{}]
        self.totals: list[Totals] = [(0, 0, 0)]

    def apply_commit(self, timestamp: int, changes: dict[int, Row | None]) -> None:
        totals, replaced = self.totals[-1], {}
        for key, row in changes.items():
            replaced[key] = self.newest_rows.pop(key, None)
            totals = adjust_totals(totals, key, replaced[key], row)
            self.versions.setdefault(key, [(0, None)]).append((timestamp, row))
            if row:
                self.newest_rows[key] = row
        self.commit_timestamps.append(timestamp)
        self.replaced_rows.append(replaced)
        self.totals.append(totals)

    def list_versions(self, key: int, low_ts: int, high_ts: int) -> list[tuple[int, Row | None]]:
        """Return the versions of key that a snapshot in [low_ts, high_ts] can see."""
        versions = self.versions.get(key, [(0, None)])
        start, end = (bisect.bisect_right(versions, timestamp, key=lambda version: version[0]) for timestamp in (low_ts, high_ts))
        return versions[start - 1:end]

    def get_last_write_ts(self, key: int) -> int:
        return self.versions[key][-1][0] if key in self.versions else 0

    def list_written_keys(self, timestamp: int) -> set[int]:
        """Return the keys of the commits at exactly timestamp."""
        start, end = bisect.bisect_left(self.commit_timestamps, timestamp), bisect.bisect_right(self.commit_timestamps, timestamp)
        return {key for replaced in self.replaced_rows[start:end] for key in replaced}

    def list_commit_timestamps(self, low_ts: int, high_ts: int) -> list[int]:
        """Return those in (low_ts, high_ts]."""
        return self.commit_timestamps[bisect.bisect_right(self.commit_timestamps, low_ts):bisect.bisect_right(self.commit_timestamps, high_ts)]


class Database:
    def __init__(self) -> None:
        self.tables: dict[str, Table] = collections.defaultdict(Table)
        self.apply_commit(0, {(table, key): row for table, rows in build_initial_rows().items() for key, row in rows.items()})

    def apply_commit(self, timestamp: int, writes: Writes) -> None:
        changes: dict[str, dict[int, Row | None]] = collections.defaultdict(dict)
        for (table, key), row in writes.items():
            changes[table][key] = row
        for table, rows in changes.items():
            self.tables[table].apply_commit(timestamp, rows)


class View(Protocol):
    def get_row(self, table: str, key: int) -> Row | None: ...
    def get_rows(self, table: str) -> Rows: ...
    def get_totals(self, table: str) -> Totals: ...


class Snapshot:
    """The commits at or before timestamp."""

    def __init__(self, database: Database, timestamp: int):
        self.tables, self.timestamp = database.tables, timestamp

    def get_row(self, table: str, key: int) -> Row | None:
        if self.tables[table].get_last_write_ts(key) <= self.timestamp:
            return self.tables[table].newest_rows.get(key)
        return self.tables[table].list_versions(key, self.timestamp, self.timestamp)[0][1]

    def get_rows(self, table: str) -> Rows:
        earlier_rows: dict[int, Row | None] = {}
        for replaced in reversed(self.tables[table].replaced_rows[self.count_commits(table):]):
            earlier_rows |= replaced
        return overlay_rows(self.tables[table].newest_rows, earlier_rows)

    def get_totals(self, table: str) -> Totals:
        return self.tables[table].totals[self.count_commits(table) - 1]

    def count_commits(self, table: str) -> int:
        return bisect.bisect_right(self.tables[table].commit_timestamps, self.timestamp)


class LockedRows:
    """The rows on which a range write acts, in the versions that it has locked."""

    def __init__(self, rows: Rows):
        self.rows = rows

    def get_row(self, table: str, key: int) -> Row | None:
        return self.rows.get(key)

    def get_rows(self, table: str) -> Rows:
        return self.rows

    def get_totals(self, table: str) -> Totals:
        return functools.reduce(lambda totals, key: adjust_totals(totals, key, None, self.rows[key]), self.rows, (0, 0, 0))


class Transaction:
    """Buffered writes over the view of the current statement.

    Each operation is a method that returns rows, a row count, or None if the model does not predict its result.
    """

    def __init__(self) -> None:
        self.view: View = LockedRows({})
        self.writes: Writes = {}
        self.saved_writes: Writes = {}
        self.cursor_rows: ResultRows = []
        # The keys that the current statement has written or locked.
        self.written_keys: set[tuple[str, int]] = set()

    def run_operation(self, operation: Operation, view: View) -> tuple["Transaction", Result]:
        """Return the transaction after operation, and the result: [SQLSTATE, []] for an error, and [] if it is not predicted."""
        successor = copy.copy(self)
        successor.view, successor.writes, successor.written_keys = view, dict(self.writes), set()
        try:
            result = getattr(successor, operation[0])(*operation[1:])
        except ModelError as error:
            successor.writes, successor.written_keys = self.writes, set()
            return successor, [error.args[0], []]
        return successor, [] if result is None else [len(result), result] if isinstance(result, list) else [result, []]

    def read_row(self, table: str, key: int) -> Row | None:
        return self.writes[table, key] if (table, key) in self.writes else self.view.get_row(table, key)

    def read_table(self, table: str) -> Rows:
        return overlay_rows(self.view.get_rows(table), {key: row for (name, key), row in self.writes.items() if name == table})

    def write_row(self, table: str, key: int, row: Row | None) -> int:
        self.writes[table, key] = row
        self.written_keys.add((table, key))
        return 1

    def has_tag(self, table: str, tag: int) -> bool:
        return any(row[1] == tag for row in self.read_table(table).values())

    def is_duplicate(self, table: str, key: int, tag: int) -> bool:
        return bool(self.read_row(table, key)) or (table == "item" and self.has_tag(table, tag))

    def get_row(self, table: str, key: int) -> ResultRows:
        return self.scan_range(table, key, key)

    def scan_range(self, table: str, low: int, high: int) -> ResultRows:
        return [[key, *row[:3]] for key in range(low, high + 1) if (row := self.read_row(table, key))]

    def scan_backward(self, table: str, low: int, high: int) -> ResultRows:
        return [row[:2] for row in self.scan_range(table, low, high)[::-1][:7]]

    def scan_table(self, table: str) -> ResultRows:
        return [[key, *row[:3]] for key, row in sorted(self.read_table(table).items())]

    def list_ids(self, table: str) -> ResultRows:
        return [[key] for key in sorted(self.read_table(table))]

    def sum_table(self, table: str) -> ResultRows:
        totals = self.view.get_totals(table)
        for (name, key), row in self.writes.items():
            if name == table:
                totals = adjust_totals(totals, key, self.view.get_row(table, key), row)
        return [list(totals)]

    def sum_range(self, table: str, low: int, high: int) -> ResultRows:
        rows = self.scan_range(table, low, high)
        return [[len(rows), sum(row[1] for row in rows), sum(row[0] for row in rows)]]

    def sum_buckets(self, table: str) -> ResultRows:
        groups: dict[int, list[int]] = {}
        for row in self.read_table(table).values():
            groups.setdefault(row[2], []).append(row[0])
        return [[bucket, len(balances), sum(balances)] for bucket, balances in sorted(groups.items())]

    def list_top(self, table: str) -> ResultRows:
        return [[key, -negated] for negated, key in sorted((-row[0], key) for key, row in self.read_table(table).items())[:5]]

    def count_above(self, table: str, bound: int) -> ResultRows:
        return [[sum(row[0] > bound for row in self.read_table(table).values())]]

    def join_accounts(self, table: str) -> ResultRows:
        accounts = self.read_table("account")
        sums = [row[0] + accounts[row[2]][0] for row in self.read_table(table).values() if row[2] in accounts]
        return [[len(sums), sum(sums)]]

    def join_self(self, table: str) -> ResultRows:
        rows = self.read_table(table)
        balances = [rows[row[1]][0] for row in rows.values() if row[1] in rows]
        return [[len(balances), sum(balances)]]

    def find_tag(self, table: str, tag: int) -> ResultRows:
        return sorted([key, *row] for key, row in self.read_table(table).items() if row[1] == tag)

    def scan_tag_index(self, table: str) -> ResultRows:
        return sorted([row[1], key] for key, row in self.read_table(table).items())

    def sum_bucket_index(self, table: str) -> ResultRows:
        return [self.sum_table(table)[0][::2]]

    def find_bucket(self, table: str, bucket: int) -> ResultRows:
        return sorted([key] for key, row in self.read_table(table).items() if row[2] == bucket)

    def count_columns(self, table: str) -> ResultRows:
        return [[5 + bool(self.read_row(f"{table}.extra", COLUMN_KEY))]]

    def count_unique_indexes(self, table: str) -> None:
        return None

    def take_serial(self, _: str) -> None:
        return None

    def declare_cursor(self, table: str, low: int, high: int) -> int:
        self.cursor_rows = [row[:2] for row in self.scan_range(table, low, high)]
        return 0

    def fetch_cursor(self, _: str, row_count: int) -> ResultRows:
        rows, self.cursor_rows = self.cursor_rows[:row_count], self.cursor_rows[row_count:]
        return rows

    def set_savepoint(self, _: str) -> int:
        self.saved_writes = dict(self.writes)
        return 0

    def restore_savepoint(self, _: str) -> int:
        self.writes = dict(self.saved_writes)
        return 0

    def lock_range(self, table: str, low: int, high: int) -> ResultRows:
        self.increment_range(table, low, high, 0)
        return self.scan_range(table, low, high)

    def share_range(self, table: str, low: int, high: int) -> ResultRows:
        """The rows conflict with other transactions' writes, but not with their shared locks."""
        rows = self.scan_range(table, low, high)
        self.written_keys = {(table, row[0]) for row in rows}
        return rows

    def lock_next(self, table: str) -> None:
        return None

    def set_balance(self, table: str, key: int, balance: int) -> int:
        if not (row := self.read_row(table, key)):
            return 0
        if balance > MAX_BIGINT:
            raise ModelError("22003")
        if table == "wallet" and balance < 0:
            raise ModelError("23514")
        return self.write_row(table, key, (balance, *row[1:]))

    def increment_row(self, table: str, key: int, amount: int) -> int:
        return self.set_balance(table, key, row[0] + amount) if (row := self.read_row(table, key)) else 0

    def increment_returning(self, table: str, key: int, amount: int) -> ResultRows:
        self.increment_row(table, key, amount)
        return [row[1:2] for row in self.get_row(table, key)]

    def debit_guarded(self, table: str, key: int, amount: int) -> int:
        return self.increment_row(table, key, -amount) if (row := self.read_row(table, key)) and row[0] >= amount else 0

    def increment_range(self, table: str, low: int, high: int, amount: int) -> int:
        return sum(self.increment_row(table, key, amount) for key in range(low, high + 1))

    def increment_by_tag(self, table: str, tag: int, amount: int) -> int:
        return sum(self.increment_row(table, row[0], amount) for row in self.find_tag(table, tag))

    def insert_row(self, table: str, key: int, balance: int, tag: int, bucket: int) -> int:
        if self.is_duplicate(table, key, tag):
            raise ModelError("23505")
        return self.write_row(table, key, (balance, tag, bucket))

    def insert_if_absent(self, table: str, key: int, balance: int, tag: int, bucket: int) -> int:
        return 0 if self.is_duplicate(table, key, tag) else self.insert_row(table, key, balance, tag, bucket)

    def insert_if_unique(self, table: str, key: int, balance: int, tag: int, bucket: int) -> int:
        """insert_if_absent, on a table whose unique index on tag exists only at times."""
        return 0 if self.has_tag(table, tag) else self.insert_if_absent(table, key, balance, tag, bucket)

    def claim_key(self, table: str, key: int, owner: int) -> ResultRows:
        return [[key]] * self.insert_if_absent(table, key, owner, 0, 0)

    def insert_time(self, table: str, key: int) -> int:
        return self.insert_row(table, key, 0, 0, 0)

    def upsert_row(self, table: str, key: int, balance: int, tag: int, bucket: int) -> int:
        if not (row := self.read_row(table, key)):
            return self.insert_row(table, key, balance, tag, bucket)
        return self.write_row(table, key, (row[0] + balance, row[1], bucket))

    def set_tag(self, table: str, key: int, tag: int, bucket: int) -> int:
        return self.delete_row(table, key) and self.insert_row(table, key, row[0], tag, bucket) if (row := self.read_row(table, key)) else 0

    def move_row(self, table: str, key: int, new_key: int) -> int:
        return self.delete_row(table, key) and self.insert_row(table, new_key, *row) if (row := self.read_row(table, key)) else 0

    def delete_row(self, table: str, key: int) -> int:
        return self.write_row(table, key, None) if self.read_row(table, key) else 0

    def delete_range(self, table: str, low: int, high: int) -> int:
        return sum(self.delete_row(table, key) for key in range(low, high + 1))

    def insert_series(self, table: str, low: int, high: int, balance: int) -> int:
        return sum(self.insert_row(table, key, balance, key, key % 10) for key in range(low, high + 1))

    copy_series = import_series = insert_series

    def copy_rows(self, source: str, target: str) -> int:
        return sum(self.insert_row(target, key, *row) for key, row in self.read_table(source).items())

    def copy_renamed(self, table: str) -> int:
        """The transaction has moved the rows to TABLE_old in their newest versions. Replay checks that the statement's snapshot has those."""
        return self.copy_rows(f"{table}_old", table)

    def copy_to_new(self, table: str) -> int:
        return self.copy_rows(table, f"{table}_new")

    def read_with_extra_column(self, table: str) -> Rows:
        if not self.read_row(f"{table}.extra", COLUMN_KEY):
            raise ModelError("42703")
        return self.read_table(table)

    def fill_column(self, table: str, amount: int) -> int:
        return sum(self.write_row(table, key, (*row[:3], row[0] + amount)) for key, row in self.read_with_extra_column(table).items())

    def copy_column(self, table: str) -> int:
        """The transaction then drops the column, so the rows need not keep it."""
        return sum(self.write_row(table, key, (row[0], sum(row[3:]), row[2])) for key, row in self.read_with_extra_column(table).items())

    def insert_setting(self, table: str, key: int) -> int:
        return self.insert_row(table, key, self.get_row("setting", 0)[0][1], 0, 0)

    def insert_total(self, table: str, key: int) -> int:
        row_count, balance, _ = self.sum_table("total")[0]
        return self.insert_row(table, key, balance, row_count, 0)

    def rebuild_totals(self, table: str) -> int:
        return sum(self.insert_row(table, bucket, balance, 0, 0) for bucket, _, balance in self.sum_buckets("payment") if bucket > 0)

    def rebuild_new(self, table: str) -> int:
        return self.rebuild_totals(f"{table}_new")

    def truncate_table(self, table: str) -> int:
        for key in list(self.read_table(table)):
            self.delete_row(table, key)
        return 0

    drop_table = truncate_table

    def create_table(self, table: str) -> int:
        return 0

    create_new = lock_table = grant_select = revoke_select = create_table

    def move_table(self, source: str, target: str) -> int:
        self.copy_rows(source, target)
        return self.truncate_table(source)

    def rename_table(self, table: str) -> int:
        return self.move_table(table, f"{table}_old")

    def rename_new(self, table: str) -> int:
        return self.move_table(f"{table}_new", table)

    def rename_to_archive(self, table: str) -> int:
        return self.move_table(table, "archive")

    def drop_renamed(self, table: str) -> int:
        return self.drop_table(f"{table}_old")

    def add_column(self, table: str) -> int:
        self.insert_if_absent(f"{table}.extra", COLUMN_KEY, 0, 0, 0)
        return 0

    def add_new_column(self, table: str) -> int:
        if self.read_row(f"{table}.extra", COLUMN_KEY):
            raise ModelError("42701")
        return self.add_column(table)

    def drop_column(self, table: str) -> int:
        return self.truncate_table(f"{table}.extra")
