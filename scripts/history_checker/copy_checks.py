"""Compares the data that has left the cluster with the replayed model: the change feed, exported snapshots and restores."""
import collections
from typing import Any

from client import Record
from model import Snapshot
from operations import PUBLISHED_TABLES, Row
from replay import Replay


def get_published_values(row: Row | list[int] | None) -> tuple[int, ...] | None:
    """The consumer does not record the column extra."""
    return tuple(row[:3]) if row else None


class CopyChecker:
    def __init__(self, replay: Replay):
        self.replay, self.database, self.records, self.record_check = replay, replay.database, replay.history.records, replay.report.record_check

    def run_checks(self) -> None:
        for record in self.records["feed"]:
            self.check_feed_record(record)
        for record in self.records["exported_snapshot"]:
            self.check_tables("exported_snapshot_rows", record)
        for record in self.records["restore"]:
            self.check_tables("restored_rows", record)

    def get_row(self, table: str, key: int, timestamp: int) -> tuple[int, ...] | None:
        return get_published_values(Snapshot(self.database, timestamp).get_row(table, key))

    def list_changed_keys(self, table: str, timestamp: int) -> set[int]:
        return {key for key in self.database.tables[table].list_written_keys(timestamp) if self.get_row(table, key, timestamp - 1) != self.get_row(table, key, timestamp)}

    def check_feed_record(self, record: Record) -> None:
        after_ts, through_ts = record["after_ts"], record["through_ts"]
        changes = collections.defaultdict(list)
        for kind, table, key, row in record["changes"]:
            changes[table].append((kind, key, get_published_values(row)))
        tables = set(PUBLISHED_TABLES) - self.replay.list_uncertain_tables(after_ts, through_ts)
        omitted = [[table, timestamp] for table in tables for timestamp in self.database.tables[table].list_commit_timestamps(after_ts, through_ts - bool(changes))
                   if self.list_changed_keys(table, timestamp)]
        self.record_check("feed_has_no_gap", not omitted, record, omitted[:10])
        if changes:
            differences = [difference for table in tables for difference in self.list_differences(table, through_ts, changes[table])]
            self.record_check("feed_changes", not differences, record, differences[:10])

    def list_differences(self, table: str, timestamp: int, changes: list[tuple[str, int, Any]]) -> list[Any]:
        """Apply changes to the rows before timestamp, as a subscriber would. They may rewrite a row with its own values."""
        applied: dict[int, Any] = {}
        differences: list[Any] = []
        for kind, key, row in changes:
            if kind == "truncate":
                applied = dict.fromkeys([*Snapshot(self.database, timestamp - 1).get_rows(table), *applied])
                continue
            if (kind == "insert") != ((applied[key] if key in applied else self.get_row(table, key, timestamp - 1)) is None):
                differences.append([table, key, f"{kind} does not apply"])
            applied[key] = row
        for key in self.list_changed_keys(table, timestamp) | applied.keys():
            if (actual := applied.get(key, "unchanged")) != (expected := self.get_row(table, key, timestamp)):
                differences.append([table, key, {"expected": expected, "actual": actual}])
        return differences

    def check_tables(self, check: str, record: Record) -> None:
        timestamp = record["timestamp"]
        for table in record["tables"].keys() - self.replay.list_uncertain_tables(timestamp, timestamp):
            expected = {(key, *row[:3]) for key, row in Snapshot(self.database, timestamp).get_rows(table).items()}
            actual = [tuple(row) for row in record["tables"][table]]
            self.record_check(check, len(actual) == len(expected) and set(actual) == expected, record,
                              {"table": table, "missing": list(expected - set(actual))[:10], "extra": list(set(actual) - expected)[:10]})
