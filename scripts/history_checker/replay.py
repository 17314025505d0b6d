"""Replays the commits on the model in timestamp order, and compares the result of each statement.

A statement's snapshot is the timestamp that the client has recorded for it. Without one, it is any timestamp of a window:
from the last commit that was acknowledged before the statement was sent, and the snapshot of the previous statement, to the
next recorded snapshot or the commit. The replay follows every execution that explains the results so far.

A write acts on its snapshot, and no later commit may have written its keys. With row locks, a write at READ COMMITTED acts on
the newest version instead. The lock is held until the commit, so that is the version just before the commit timestamp.
"""
import collections
import dataclasses
import itertools
from collections.abc import Iterator

from client import READ_COMMITTED, Record, can_rerun, get_staleness_seconds, has_statement_snapshots
from history import MAX_TIMESTAMP, History, get_commit_request_time
from model import COLUMN_KEY, Database, LockedRows, Result, Snapshot, Transaction, Writes
from operations import COLUMN_CHANGES, DDL_SQL, LOCKING_CHANGES, MAX_BIGINT, QUERY_WRITES, RANGE_WRITES, READ_SQL, REPLACING_CHANGES, SOURCE_TABLES, WITHOUT_SNAPSHOT, Operation, Row
from report import Report

INDEX_READS = ("find_tag", "scan_tag_index", "sum_bucket_index", "find_bucket")
INSERTS = ("insert_row", "insert_if_absent", "insert_series", "copy_series", "import_series", "insert_time", "claim_key")
BY_KEY_READS = ("get_row", "scan_range", "scan_backward", "sum_range", "declare_cursor")
BY_KEY_WRITES = ("increment_row", "increment_returning", "debit_guarded", "set_balance", "insert_row", "insert_if_absent", "upsert_row", "set_tag", "delete_row")
INCREMENTS = ("increment_row", "debit_guarded")
DATA_ERROR_CODES = ("22003", "23505", "23514", "42701", "42703")
# Above this number of rows that a range write may or may not have skipped, only all and none of them are tried.
MAX_OPTIONAL_ROW_COUNT = 6


def is_write_only(record: Record) -> bool:
    """An increment that finds no row has read its snapshot."""
    if any(operation[0] == "increment_row" and result[0] == 0 for operation, result in zip(record["operations"], record["results"])):
        return False
    return record["begin"] in (None, READ_COMMITTED) and all(operation[0] in ("increment_row", "insert_row", "insert_time", "set_savepoint", "restore_savepoint")
                                                              for operation in record["operations"])


def get_requested_timestamp(record: Record) -> int | None:
    return None if "time_request" in record else record["settings"].get("tessel.read_timestamp")


def is_rerun(record: Record, history: History) -> bool:
    """Report whether a transaction at REPEATABLE READ, or one whose statements have ended, has a snapshot with a commit that was requested later."""
    return bool(record["marker"]) and can_rerun(record) and ("send_times" in record or not has_statement_snapshots(record)) and (
        record.get("read_ts", 0) >= history.requested.get_minimum_after(get_commit_request_time(record)))


def is_point_write(operation: Operation) -> bool:
    return not any(operation[0] in names for names in (READ_SQL, DDL_SQL, RANGE_WRITES, QUERY_WRITES))


def list_tables(operation: Operation) -> list[str]:
    """Return the tables of the model on which the result of operation depends."""
    name, table = operation[:2]
    return ([f"{table}.extra"] if name in ("count_columns", "fill_column", "copy_column", *COLUMN_CHANGES) else []) + (list_named_tables(operation) or [table])


def list_named_tables(operation: Operation) -> list[str]:
    """Return the tables whose rows operation reads or writes."""
    name, table = operation[:2]
    if name in WITHOUT_SNAPSHOT or name in ("count_columns", "count_unique_indexes"):
        return []
    return [table, SOURCE_TABLES[name]] if name in SOURCE_TABLES else [table]


def list_changed_tables(record: Record) -> set[str]:
    return {table for name, table, *_ in record["operations"] if name in LOCKING_CHANGES}


def list_inserted_keys(operation: Operation) -> list[tuple[str, int]]:
    """Return the primary keys, and the tags of the table item, that operation may insert."""
    name, table, *arguments = operation
    if name in ("insert_series", "copy_series", "import_series"):
        return [(table, key) for key in range(arguments[0], arguments[1] + 1)]
    if name in ("insert_row", "insert_if_absent", "upsert_row"):
        return [(table, arguments[0]), (f"{table}_tag", arguments[2])]
    return [(table, arguments[1])] if name == "move_row" else [(f"{table}_tag", arguments[1])] if name == "set_tag" else []


def matches_condition(operation: Operation, key: int, row: Row | None) -> bool:
    """Evaluate the WHERE clause of one of RANGE_WRITES."""
    return row is not None and (row[1] == operation[2] if operation[0] == "increment_by_tag" else operation[2] <= key <= operation[3])


def may_lock_row(operation: Operation, table: str, key: int) -> bool:
    name, operation_table, *arguments = operation
    if operation_table != table or name in READ_SQL:
        return False
    return arguments[0] == key if name in BY_KEY_WRITES else name not in ("lock_range", "share_range") or arguments[0] <= key <= arguments[1]


def describe_difference(expected: Result, actual: Result) -> dict[str, object]:
    expected_rows, actual_rows = (collections.Counter(map(tuple, result[1])) for result in (expected, actual))
    return {"expected_count": expected[0], "actual_count": actual[0], "missing": list(expected_rows - actual_rows)[:10], "extra": list(actual_rows - expected_rows)[:10]}


@dataclasses.dataclass
class Statement:
    operation: Operation
    # None if the client has not received it.
    result: Result | None
    # The window of the snapshot.
    low_ts: int
    high_ts: int
    # No commit above this timestamp preceded the statement's row locks.
    lock_bound_ts: int


@dataclasses.dataclass
class Execution:
    """One explanation of a transaction's first statements."""
    transaction: Transaction
    # The snapshots of the later statements are at least this.
    min_snapshot_ts: int = 0
    # The model's result for each statement.
    results: tuple[Result, ...] = ()
    # The written keys of which the transaction has not seen the last version.
    conflicts: tuple[tuple[str, int], ...] = ()
    # The statements whose result differs from the model's.
    mismatches: tuple[int, ...] = ()

    def count_violations(self) -> tuple[int, int]:
        return len(self.mismatches), len(self.conflicts)


def list_independent_queries(statements: list[Statement]) -> list[Statement]:
    """Return the queries that read no row which an earlier statement may have written. Their results depend on their snapshots alone."""
    queries, written_tables, written_keys = [], set(), set()
    has_independent_cursor = False
    for statement in statements:
        name, table, *arguments = statement.operation
        if name in BY_KEY_WRITES:
            written_keys.add((table, arguments[0]))
        elif name in DDL_SQL:
            break
        elif name not in READ_SQL:
            written_tables.add(table)
        else:
            tables = list_named_tables(statement.operation)
            low, high = (arguments[0], arguments[-1]) if name in BY_KEY_READS else (-MAX_BIGINT, MAX_BIGINT)
            is_independent = not written_tables.intersection(tables) and not any(written in tables and low <= key <= high for written, key in written_keys)
            has_independent_cursor = is_independent if name == "declare_cursor" else has_independent_cursor
            if has_independent_cursor if name == "fetch_cursor" else is_independent:
                queries.append(statement)
    return queries


class Replay:
    def __init__(self, history: History, report: Report):
        self.history, self.report, self.database = history, report, Database()
        # (table, key), or ("item_tag", tag) -> the committed records that wrote it, in commit order.
        self.writers: dict[tuple[str, int], list[Record]] = collections.defaultdict(list)
        # Table -> the timestamp of its last schema change, and of the last that has replaced its rows or written an older column.
        self.last_ddl_ts: dict[str, int] = collections.defaultdict(int)
        self.last_rewrite_ts: dict[str, int] = collections.defaultdict(int)
        # Table -> the timestamp of the last commit of a transaction that has named it.
        self.last_use_ts: dict[str, int] = collections.defaultdict(int)
        # (record, written keys) of each 23505 that no snapshot of the transaction explains.
        self.unexplained_duplicates: list[tuple[Record, Writes]] = []

    def run_checks(self) -> None:
        events = []
        for index, record in enumerate(self.history.transactions):
            if record.get("is_committed"):
                # At an equal timestamp, the transactions that have read come first, and inserts precede increments.
                has_insert = any(name == "insert_row" and table != "entry" for name, table, *_ in record["operations"])
                events.append((record["commit_ts"], 2 - has_insert if is_write_only(record) else 0, index))
            elif record["error"] != "42501" and record["operations"] and (record["marker"] or record["results"]):
                events.append((self.get_last_timestamp(record), 3, index))
        for _, _, index in sorted(events):
            record = self.history.transactions[index]
            (self.replay_commit if record.get("is_committed") else self.replay_uncommitted)(record)
        self.check_duplicate_errors()

    def get_last_timestamp(self, record: Record) -> int:
        """Return an upper bound of the timestamps at which the transaction has read."""
        if record.get("is_committed"):
            return record["commit_ts"] - 1
        if not record["marker"] and not record["error"] and "read_ts" in record:
            return max(record["read_ts"], *filter(None, record["timestamps"]), 0)
        return max(self.history.requested.get_minimum_after(record["end"]) - 1, record.get("read_ts", 0))

    def locks_rows(self, record: Record) -> bool:
        """Report whether the writes act on the newest versions. Those of a write-only transaction do without row locks too."""
        return has_statement_snapshots(record) and (self.history.has_row_locks or is_write_only(record))

    def list_statements(self, record: Record) -> list[Statement]:
        operations, history, last_ts = record["operations"], self.history, self.get_last_timestamp(record)
        results = record["results"] + [None] * (len(operations) - len(record["results"]))
        timestamps = record["timestamps"] + [None] * (len(operations) - len(record["timestamps"]))
        send_times = record.get("send_times") or [record["start"]] * (len(operations) + 1)
        if not has_statement_snapshots(record):
            timestamps = [record.get("read_ts") or next(filter(None, timestamps), get_requested_timestamp(record))] * len(operations)
        elif not record["error"] and not timestamps[-1] and not record["marker"]:
            timestamps[-1] = record.get("read_ts")
        locks_rows, statements = self.locks_rows(record), []
        high_ts = last_ts if locks_rows or record["error"] else min(record.get("read_ts", last_ts), last_ts)
        for index in reversed(range(len(operations))):
            operation, timestamp = operations[index], timestamps[index]
            send_time = send_times[index] if has_statement_snapshots(record) else record.get("time_request", [record["start"]])[0]
            low_ts = history.acknowledged.get_maximum_before(send_time - get_staleness_seconds(record))
            # A recorded timestamp shows that no rerun has followed the statement.
            is_final = timestamp and "send_times" in record and index + 1 < len(send_times)
            lock_bound_ts = min(history.requested.get_minimum_after(send_times[index + 1]) - 1, last_ts) if is_final else last_ts
            if locks_rows and is_point_write(operation):
                # It reads its row with the lock, at a timestamp that the client cannot see.
                statements.append(Statement(operation, results[index], low_ts, lock_bound_ts, lock_bound_ts))
            elif timestamp and operation[0] not in WITHOUT_SNAPSHOT:
                high_ts = timestamp
                statements.append(Statement(operation, results[index], timestamp, timestamp, lock_bound_ts))
            else:
                statements.append(Statement(operation, results[index], min(low_ts, high_ts), high_ts, lock_bound_ts))
        return statements[::-1]

    def list_snapshots(self, operation: Operation, low_ts: int, high_ts: int) -> list[int]:
        """Return, in ascending order, one timestamp for each state of the operation's tables in the window."""
        low_ts, (name, table, *arguments) = min(low_ts, high_ts), operation
        if low_ts == high_ts or name in WITHOUT_SNAPSHOT:
            return [low_ts]
        if name in ("get_row", "increment_row", "increment_returning", "debit_guarded", "set_balance", "delete_row"):
            return [max(timestamp, low_ts) for timestamp, _ in self.database.tables[table].list_versions(arguments[0], low_ts, high_ts)]
        return sorted({low_ts, *(timestamp for table in list_tables(operation) for timestamp in self.database.tables[table].list_commit_timestamps(low_ts, high_ts))})

    def list_variants(self, record: Record, operation: Operation) -> list[Operation]:
        """ON CONFLICT DO NOTHING also skips a duplicate tag of the table evolving, if its unique index may exist."""
        if operation[:2] != ["insert_if_absent", "evolving"]:
            return [operation]
        changes = [change for change in self.history.records["index"] if "evolving_tag" in change["text"] and change["start"] < record["end"]]
        dropped_time = max((change["start"] for change in changes if "DROP" in change["text"] and not change["error"] and change["end"] < record["start"]), default=0)
        may_exist = any("CREATE" in change["text"] and change["end"] + (20 if change["error"] else 0) > dropped_time for change in changes)
        return [operation, ["insert_if_unique", *operation[1:]]] if may_exist else [operation]

    def is_reinserted(self, table: str, key: int, low_ts: int, high_ts: int) -> bool:
        """Report whether a commit in (low_ts, high_ts] has written key and also deleted its range. A waiter may skip that row, as in PostgreSQL."""
        later_writers = itertools.takewhile(lambda writer: writer["commit_ts"] > low_ts, reversed(self.writers.get((table, key), [])))
        return any(operation[:2] == ["delete_range", table] and operation[2] <= key <= operation[3]
                   for writer in later_writers if writer["commit_ts"] <= high_ts for operation in writer["operations"])

    def list_locked_rows(self, transaction: Transaction, statement: Statement, snapshot_ts: int, newest: Snapshot) -> Iterator[LockedRows]:
        """A range write locks the rows that match in its snapshot, and skips those that were deleted since, or whose locked version no longer matches."""
        operation, table = statement.operation, statement.operation[1]
        required, optional = {}, {}
        for _, key in sorted(transaction.run_operation(operation, Snapshot(self.database, snapshot_ts))[0].written_keys):
            row = newest.get_row(table, key)
            versions = [version for _, version in self.database.tables[table].list_versions(key, snapshot_ts, max(statement.lock_bound_ts, snapshot_ts))]
            if (table, key) in transaction.writes:
                continue
            if all(matches_condition(operation, key, version) for version in versions) and not self.is_reinserted(table, key, snapshot_ts, statement.lock_bound_ts):
                required[key] = row or versions[-1]
            elif matches_condition(operation, key, row) and all(
                    version for _, version in self.database.tables[table].list_versions(key, snapshot_ts, max(newest.timestamp, snapshot_ts))):
                optional[key] = row
        for count in range(len(optional), -1, -1) if len(optional) <= MAX_OPTIONAL_ROW_COUNT else (len(optional), 0):
            for keys in itertools.combinations(optional, count):
                yield LockedRows({key: row for key, row in (required | {key: optional[key] for key in keys}).items() if row})

    def list_steps(self, record: Record, execution: Execution, statement: Statement, newest: Snapshot) -> Iterator[tuple[Transaction, Result, int, int]]:
        """Yield each way to run statement: the transaction after it, its result, its snapshot, and the last commit that its written keys may have."""
        transaction, name = execution.transaction, statement.operation[0]
        locks_rows = self.locks_rows(record)
        if name in DDL_SQL:
            yield *transaction.run_operation(statement.operation, newest), 0, MAX_TIMESTAMP
            return
        for operation in self.list_variants(record, statement.operation):
            if locks_rows and is_point_write(operation):
                successor, result = transaction.run_operation(operation, newest)
                if successor.written_keys:
                    is_increment = name == "increment_row" or (name == "debit_guarded" and self.may_share_timestamp(record, operation))
                    yield successor, result, 0, MAX_TIMESTAMP if is_increment or name in INSERTS else statement.lock_bound_ts
                    if statement.result == result:
                        return
            for timestamp in self.list_snapshots(operation, max(statement.low_ts, execution.min_snapshot_ts), statement.high_ts):
                if locks_rows and name in RANGE_WRITES:
                    for rows in self.list_locked_rows(transaction, statement, timestamp, newest):
                        yield *transaction.run_operation(operation, rows), timestamp, statement.lock_bound_ts
                    continue
                successor, result = transaction.run_operation(operation, Snapshot(self.database, timestamp))
                if record.get("is_committed") and result[:1] == ["23505"]:
                    # The result is wrong, but its write keeps the model's later results right.
                    successor = transaction.run_operation(operation, newest)[0]
                if not (locks_rows and is_point_write(operation)):
                    yield successor, result, 0 if name in WITHOUT_SNAPSHOT else timestamp, timestamp
                elif not successor.written_keys:
                    yield successor, result, 0, MAX_TIMESTAMP
            if locks_rows and is_point_write(operation):
                # If nothing else explains the result, the violation is reported against the newest version.
                successor, result = transaction.run_operation(operation, newest)
                if result != statement.result and statement.result is not None:
                    yield successor, result, 0, MAX_TIMESTAMP
                elif not successor.written_keys:
                    yield successor, result, 0, -1

    def may_share_timestamp(self, record: Record, debit: Operation) -> bool:
        """A guarded debit takes no row lock in a whole transaction of increments and inserts. It then shares a timestamp only with increments of its row."""
        sharers = itertools.takewhile(lambda writer: writer["commit_ts"] == record.get("commit_ts"), reversed(self.writers.get((debit[1], debit[2]), ())))
        return record["mode"] != "interactive" and all(name in (*INCREMENTS, "insert_row") for name, *_ in record["operations"]) and all(
            operation[0] in INCREMENTS for sharer in sharers for operation in sharer["operations"] if may_lock_row(operation, debit[1], debit[2]))

    def extend_execution(self, record: Record, execution: Execution, statement: Statement, newest: Snapshot) -> Iterator[Execution]:
        for transaction, result, snapshot_ts, seen_ts in self.list_steps(record, execution, statement, newest):
            if statement.result is None:
                is_equal = not (record.get("is_committed") and result and isinstance(result[0], str))
            else:
                is_equal = result in ([], statement.result)
            conflicts = tuple(key for key in transaction.written_keys if record.get("is_committed") and key not in execution.transaction.writes
                              and self.database.tables[key[0]].get_last_write_ts(key[1]) > seen_ts)
            # seen_ts is -1 for a result that only a version after the statement's end has.
            yield Execution(transaction, max(execution.min_snapshot_ts, snapshot_ts), (*execution.results, result), execution.conflicts + conflicts,
                            execution.mismatches + (() if is_equal and seen_ts >= 0 else (len(execution.results),)))
            if is_equal and statement.operation[0] in READ_SQL and statement.operation[0] != "declare_cursor":
                return

    def find_executions(self, record: Record, statements: list[Statement], newest: Snapshot) -> list[Execution]:
        """Return the executions with the fewest violations: one for each set of writes."""
        executions = [Execution(Transaction())]
        for statement in statements:
            extended = [successor for execution in executions for successor in self.extend_execution(record, execution, statement, newest)]
            fewest = min(execution.count_violations() for execution in extended)
            executions = []
            for execution in sorted(extended, key=lambda execution: execution.min_snapshot_ts):
                state = execution.transaction.writes, execution.transaction.cursor_rows
                if execution.count_violations() == fewest and all(state != (other.transaction.writes, other.transaction.cursor_rows) for other in executions):
                    executions.append(execution)
            if fewest[0]:
                del executions[1:]
        return executions

    def raise_window(self, check: str, record: Record, statement: Statement, min_ts: int) -> None:
        """Require a snapshot of at least min_ts. Where it was not recorded, the statement's result must fit the rest of its window."""
        self.report.record_check(check, statement.high_ts >= min_ts, record, {"operation": statement.operation, "snapshot": statement.high_ts, "required": min_ts})
        statement.low_ts = max(statement.low_ts, min(min_ts, statement.high_ts))

    def check_table_locks(self, record: Record, statements: list[Statement]) -> None:
        """A schema change locks its table from its statement to its commit. A writer commits only if each table that it names is unlocked and unchanged.

        A query before the first write may precede a change that leaves its result as it is.
        """
        changed_tables, locked_tables, is_writer = list_changed_tables(record), set(), False
        for statement in statements:
            name, table = statement.operation[:2]
            is_writer = is_writer or (name not in READ_SQL and bool((statement.result or [1])[0]))
            if name in LOCKING_CHANGES and table in changed_tables:
                locked_tables.add(table)
            for named in list_named_tables(statement.operation) if name not in DDL_SQL else ():
                if named in changed_tables and not is_point_write(statement.operation):
                    # A snapshot that precedes the lock, as at REPEATABLE READ, must still have every write of the table itself. That of
                    # a rebuild must have every write of the source too, which each transaction that names the table makes.
                    is_locked = (named in locked_tables and has_statement_snapshots(record)) or name == "rebuild_new"
                    last_ts = self.last_use_ts[named] if is_locked else self.database.tables[named].commit_timestamps[-1]
                    self.raise_window("migration_sees_all_writes", record, statement, last_ts)
                elif self.last_ddl_ts[named]:
                    is_write = named == table and name not in READ_SQL and (statement.result or [1])[0]
                    self.raise_window("writer_conflicts_with_ddl" if is_write else "reader_conflicts_with_ddl", record, statement,
                                      self.last_ddl_ts[named] if is_writer else self.last_rewrite_ts[named])

    def check_later_snapshots(self, record: Record, statements: list[Statement], execution: Execution) -> None:
        """A row that FOR UPDATE returns is no use as a mutex, unless the later statements see all that its previous holder has written."""
        locked_ts = 0
        for statement, result in zip(statements, execution.results):
            name, table, *arguments = statement.operation
            if locked_ts and name not in WITHOUT_SNAPSHOT and name not in DDL_SQL and not is_point_write(statement.operation):
                self.report.record_check("snapshot_follows_lock", statement.high_ts >= locked_ts, record, {"operation": statement.operation, "required": locked_ts})
            keys = [row[0] for row in result[1]] if name == "lock_range" else arguments[:1] if name in ("set_balance", "increment_returning") and result[0] else []
            locked_ts = max([locked_ts, *(self.database.tables[table].get_last_write_ts(key) for key in keys)])

    def find_first_snapshot_conflicts(self, record: Record, statements: list[Statement], writes: Writes) -> list[tuple[str, int]]:
        """Without row locks, a written key conflicts with every commit since the first snapshot, unless that lacks the row."""
        first_ts = next(statement.high_ts for statement in statements if statement.operation[0] not in WITHOUT_SNAPSHOT)
        if self.locks_rows(record) or any(operation[0] in DDL_SQL for operation in record["operations"]):
            return []
        return [key for key in writes if self.database.tables[key[0]].get_last_write_ts(key[1]) > first_ts and Snapshot(self.database, first_ts).get_row(*key)]

    def replay_commit(self, record: Record) -> None:
        statements = self.list_statements(record)
        self.check_table_locks(record, statements)
        executions = self.find_executions(record, statements, Snapshot(self.database, MAX_TIMESTAMP))
        execution = self.choose_execution(record, executions)
        self.compare_results(record, statements, execution)
        self.check_later_snapshots(record, statements, execution)
        writes = execution.transaction.writes
        if not is_write_only(record):
            conflicts = [key for key in execution.conflicts if key in writes or ["restore_savepoint", ""] not in record["operations"]]
            conflicts += self.find_first_snapshot_conflicts(record, statements, writes)
            is_locking = any(operation[0] in ("lock_range", "share_range") for operation in record["operations"])
            self.report.record_check("locked_row_conflicts" if is_locking else "first_committer_wins", not conflicts, record,
                                     [(key, self.writers[key][-1]["id"]) for key in conflicts[:5]])
        self.apply_commit(record, writes)

    def choose_execution(self, record: Record, executions: list[Execution]) -> Execution:
        """The results that a client has lost can leave its writes open. The rows at its commit timestamp then decide."""
        rows = {table: {row[0]: tuple(row[1:]) for row in table_rows} for table, table_rows in record.get("rows_after_commit", {}).items()}
        keys = {key for execution in executions for key in execution.transaction.writes if key[0] in rows}
        newest = Snapshot(self.database, MAX_TIMESTAMP)
        equal_counts = [sum(execution.transaction.writes.get(key, newest.get_row(*key)) == rows[key[0]].get(key[1]) for key in keys) for execution in executions]
        if equal_counts.count(max(equal_counts)) > 1:
            self.report.statistics["commits whose writes are ambiguous"] += 1
        return executions[equal_counts.index(max(equal_counts))]

    def apply_commit(self, record: Record, writes: Writes) -> None:
        self.report.statistics["commits"] += 1
        for (table, key), row in writes.items():
            self.writers[table, key].append(record)
            if table == "item":
                for tag in {version[1] for version in (row, self.database.tables[table].newest_rows.get(key)) if version}:
                    self.writers["item_tag", tag].append(record)
        self.database.apply_commit(record["commit_ts"], writes)
        for operation in record["operations"]:
            name, table = operation[:2]
            for named in list_named_tables(operation) if name not in DDL_SQL else ():
                self.last_use_ts[named] = record["commit_ts"]
            if name in REPLACING_CHANGES or (name in COLUMN_CHANGES and (f"{table}.extra", COLUMN_KEY) in writes):
                self.last_ddl_ts[table] = record["commit_ts"]
            if name in (*REPLACING_CHANGES, "copy_column"):
                self.last_rewrite_ts[table] = record["commit_ts"]

    def replay_uncommitted(self, record: Record) -> None:
        statements = self.list_statements(record)
        low_ts, high_ts = min(statement.low_ts for statement in statements), self.get_last_timestamp(record)
        if not record["marker"]:
            statements = statements[:len(record["results"])]
            self.compare_results(record, statements, self.find_executions(record, statements, Snapshot(self.database, high_ts))[0])
            self.check_unique_index(record, statements)
            return
        if record["error"] in DATA_ERROR_CODES:
            self.check_error(record, low_ts, high_ts if has_statement_snapshots(record) or "read_ts" not in record else low_ts)
        if can_rerun(record):
            # It may be that of a later attempt than the results.
            record = {name: value for name, value in record.items() if name != "read_ts"}
            statements = self.list_statements(record)
        # The tags of a rerunnable transaction's writes are provisional, and a fault may have ended the row locks.
        if can_rerun(record) or (self.locks_rows(record) and self.history.may_have_lost_locks(record)):
            statements = list_independent_queries(statements[:len(record["results"])])
            return self.compare_results(record, statements, self.find_executions(record, statements, Snapshot(self.database, high_ts))[0])
        statements = statements[:len(record["results"])]
        # All rows and tables that it had locked were in their newest versions at one time.
        lock_timestamps = self.list_transaction_snapshots(record, low_ts, high_ts) if self.locks_rows(record) or list_changed_tables(record) else [high_ts]
        best = None
        for timestamp in lock_timestamps:
            execution = self.find_executions(record, statements, Snapshot(self.database, timestamp))[0]
            if not best or len(execution.mismatches) < len(best.mismatches):
                best = execution
            if not best.mismatches:
                break
        if best:
            self.compare_results(record, statements, best)

    def list_transaction_snapshots(self, record: Record, low_ts: int, high_ts: int) -> list[int]:
        operations = [operation for operation in record["operations"] if operation[0] not in READ_SQL and operation[1:3] != record["marker"][:2]]
        return sorted({min(low_ts, high_ts), *(timestamp for operation in operations for timestamp in self.list_snapshots(operation, low_ts, high_ts))})

    def check_error(self, record: Record, low_ts: int, high_ts: int) -> None:
        if record["kind"] == "allocate_id":
            # It inserts the value of a counter that it has locked, so a duplicate shows a conflict, and 40001 is due.
            return self.report.record_check("error_justified", False, record)
        # A write that has changed nothing may have had an earlier snapshot than the statement that failed.
        executed = record["operations"][:len(record["results"]) + 1]
        effective = [operation for operation, result in itertools.zip_longest(executed, record["results"])
                     if operation[0] in (*DDL_SQL, *WITHOUT_SNAPSHOT) or result != [0, []]]
        writes: Writes = {}
        for timestamp, operations in itertools.product(self.list_transaction_snapshots(record, low_ts, high_ts), (executed, effective)):
            transaction, snapshot = Transaction(), Snapshot(self.database, timestamp)
            for operation in operations:
                transaction, result = transaction.run_operation(operation, snapshot)
                if result[:1] == [record["error"]]:
                    return self.report.record_check("error_justified", True, record)
            writes |= transaction.writes
        if self.fails_after_own_results(record, low_ts, high_ts):
            self.report.record_check("error_justified", True, record)
        elif record["error"] != "23505":
            self.report.record_check("error_justified", False, record)
        elif "evolving_tag" not in record["message"] and not self.list_uncertain_tables(low_ts, high_ts):
            self.unexplained_duplicates.append((record, writes))

    def fails_after_own_results(self, record: Record, low_ts: int, high_ts: int) -> bool:
        """Report whether the failed statement has its error in a later snapshot than the range writes before it, which have their recorded results."""
        result_count = len(record["results"])
        if not self.locks_rows(record) or result_count >= len(record["operations"]):
            return False
        statements = self.list_statements(record)[:result_count]
        for timestamp in self.list_transaction_snapshots(record, max([low_ts, *filter(None, record["timestamps"])]), high_ts):
            newest = Snapshot(self.database, timestamp)
            if any(not execution.mismatches and execution.transaction.run_operation(record["operations"][result_count], newest)[1][:1] == [record["error"]]
                   for execution in self.find_executions(record, statements, newest)):
                return True
        return False

    def check_duplicate_errors(self) -> None:
        """23505 without a duplicate in any one snapshot needs a concurrent commit before or after which a key that the transaction inserted exists."""
        for record, writes in self.unexplained_duplicates:
            keys = [*(("item_tag", row[1]) for (table, _), row in writes.items() if table == "item" and row),
                    *(key for operation in record["operations"] for key in list_inserted_keys(operation))]
            low_ts = self.history.acknowledged.get_maximum_before(record["start"])
            has_concurrent_writer = any((writer["commit_ts"] > low_ts or writer["end"] > record["start"]) and writer["start"] < record["end"]
                                        and self.has_key_at(key, writer["commit_ts"]) for key in keys for writer in self.writers.get(key, ()))
            self.report.statistics["duplicates that only a concurrent writer explains"] += has_concurrent_writer
            self.report.record_check("error_justified", has_concurrent_writer, record)

    def has_key_at(self, key: tuple[str, int], commit_ts: int) -> bool:
        """Report whether key exists just before or after commit_ts. A tag has a writer only where it does."""
        return key[0] == "item_tag" or any(row for _, row in self.database.tables[key[0]].list_versions(key[1], commit_ts - 1, commit_ts))

    def check_unique_index(self, record: Record, statements: list[Statement]) -> None:
        """The table has no duplicate tag in the snapshot of the statement that saw the valid index."""
        if record["kind"] == "change_index" and record["results"] and record["results"][0][1] == [[1]]:
            statement = statements[0]
            tag_lists = ([row[1] for row in Snapshot(self.database, timestamp).get_rows("evolving").values()]
                         for timestamp in self.list_snapshots(statement.operation, statement.low_ts, statement.high_ts))
            self.report.record_check("valid_unique_index_holds", any(len(set(tags)) == len(tags) for tags in tag_lists), record)

    def list_uncertain_tables(self, low_ts: int, high_ts: int) -> set[str]:
        return {table for low, high, tables in self.history.uncertain_ranges if low <= high_ts and low_ts <= high for table in tables}

    def compare_results(self, record: Record, statements: list[Statement], execution: Execution) -> None:
        settings, operations = record["settings"], record["operations"]
        is_near_disk_fault = any("disk" in fault["kind"] for fault in self.history.list_faults(record["start"], record["end"], 2))
        uncertain_tables = self.list_uncertain_tables(min((statement.low_ts for statement in statements), default=0), self.get_last_timestamp(record) + 1)
        for index, (statement, expected) in enumerate(zip(statements, execution.results)):
            (name, table, *_), holds = statement.operation, index not in execution.mismatches
            if uncertain_tables & {table, *list_tables(statement.operation)}:
                self.report.statistics["results skipped near an inexact timestamp"] += 1
                continue
            if not expected or (statement.result is None and holds):
                continue
            if name in READ_SQL and name not in WITHOUT_SNAPSHOT:
                self.report.statistics["queries compared in a window, without a recorded snapshot"] += statement.low_ts != statement.high_ts
            detail = "" if holds else {"operation": statement.operation, "window": [statement.low_ts, statement.high_ts],
                                       **describe_difference(expected, statement.result or ["committed", []])}
            conditions = {
                "snapshot_result": True, "follower_result": settings.get("tessel.replica_read") == "follower", "index_result": name in INDEX_READS,
                "past_result": "tessel.read_timestamp" in settings, "stale_result": "tessel.max_staleness" in settings, "cursor_result": name == "fetch_cursor",
                "savepoint_result": ["restore_savepoint", ""] in operations, "large_transaction_result": table == "bulk",
                "schema_result": name == "count_columns", "truncated_table_result": table in ("rotating", "archive"),
                "migrated_table_result": table in ("payment", "total", "ledger", "setting"), "guarded_table_result": table == "wallet",
                "final_state": record["kind"] == "final",
                "rerun_result": is_rerun(record, self.history), "result_after_disk_fault": is_near_disk_fault,
            }
            for check, applies in conditions.items():
                if applies:
                    self.report.record_check(check, holds, record, detail)
