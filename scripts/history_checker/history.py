"""The records of a run: which transactions committed and when, and the bounds that real time puts on timestamps."""
import bisect
import collections
import itertools
import json
import pathlib

from client import UNKNOWN_CODES, Record
from operations import TABLES
from report import Report

MAX_TIMESTAMP = 2**63
STORE_FAULTS = ("store_kill", "store_pause", "store_isolation", "majority_kill", "segment_deletion", "segment_damage", "empty_store_disk",
                "damaged_store_disk", "store_power_loss", "majority_power_loss")


def load_records(directory: pathlib.Path) -> list[Record]:
    return [json.loads(line) for path in sorted(directory.glob("history-*.jsonl")) for line in path.read_text().splitlines()]


def get_commit_request_time(record: Record) -> float:
    return record.get("send_times", [record["start"]])[-1]


def are_graceful_changes(faults: list[Record]) -> bool:
    """Report whether faults has only rolling restarts and replacements, and at least one. graceful_stop leaves its node stopped."""
    return bool(faults) and all(fault["kind"].startswith("graceful_") and fault["kind"] != "graceful_stop" for fault in faults)


class Timeline:
    """(time, value) pairs, by the clients' monotonic clock."""

    def __init__(self, pairs: list[tuple[float, int]]):
        pairs = sorted(pairs)
        self.times = [time for time, _ in pairs]
        self.maxima = [0, *itertools.accumulate((value for _, value in pairs), max)]
        self.minima = [MAX_TIMESTAMP, *itertools.accumulate((value for _, value in reversed(pairs)), min)][::-1]

    def get_maximum_before(self, time: float) -> int:
        return self.maxima[bisect.bisect_left(self.times, time)]

    def get_minimum_after(self, time: float) -> int:
        return self.minima[bisect.bisect_right(self.times, time)]


class History:
    """Sets is_committed, and for those that did commit_ts, in the record of each transaction that writes."""

    def __init__(self, records: list[Record], report: Report):
        self.records: dict[str, list[Record]] = collections.defaultdict(list)
        for record in records:
            self.records[record["type"]].append(dict(record))
        self.transactions, self.faults, self.run = self.records["transaction"], self.records["fault"], self.records["run"][0]
        self.has_row_locks = not self.run["old_release"]
        acknowledged = [record for record in self.transactions if record.get("commit_ts")]
        # The commit timestamps by the time of their acknowledgement, and by the time at which the client sent the commit.
        self.acknowledged = Timeline([(record["end"], record["commit_ts"]) for record in acknowledged])
        self.requested = Timeline([(get_commit_request_time(record), record["commit_ts"]) for record in acknowledged])
        # (low, high, tables) of each commit whose timestamp is known only as a range.
        self.uncertain_ranges: list[tuple[int, int, set[str]]] = []
        self.decide_outcomes(report)

    def list_faults(self, start: float, end: float, margin_seconds: float = 0) -> list[Record]:
        return [fault for fault in self.faults if fault["kind"] != "none" and fault["start"] <= end and start <= fault["end"] + margin_seconds]

    def may_have_lost_locks(self, record: Record) -> bool:
        """Row locks outlast the faults of stores."""
        return any(fault["kind"] not in STORE_FAULTS for fault in self.list_faults(record["start"], record["end"], 1))

    def may_have_full_disk(self, record: Record) -> bool:
        return any("full_disks" in fault for fault in self.list_faults(record["start"], record["end"], 1))

    def get_last_request_time(self, timestamp: int) -> float:
        """Return the last time at which a client has sent a commit that was acknowledged at or below timestamp, or 0."""
        count = bisect.bisect_right(self.requested.minima, timestamp)
        return self.requested.times[count - 1] if count else 0

    def decide_outcomes(self, report: Report) -> None:
        final = next((record for record in self.transactions if record["kind"] == "final" and not record["error"]), None)
        report.record_check("recovery_in_90s", final is not None, {}, "the final scan failed")
        stored = final and {table: {row[0]: row[1] for row in result[1]} for (_, table), result in zip(final["operations"], final["results"][:len(TABLES)])}
        resolutions = {record["id"]: record for record in self.records["resolution"]}
        marker_values: collections.Counter[tuple[str, int]] = collections.Counter()
        writes = [record for record in self.transactions if record["marker"]]
        for record in writes:
            table, key, value = record["marker"]
            resolution = resolutions.get(record["id"], {})
            is_stored = stored[table].get(key, 0) >= value if stored else bool(resolution.get("high")) or not record["error"]
            is_unknown = record["error"] in UNKNOWN_CODES and record.get("is_commit_sent", False)
            record["is_committed"] = not record["error"] or (is_unknown and (is_stored or bool(resolution.get("high"))))
            report.statistics["unknown outcomes"] += is_unknown
            report.statistics["unknown outcomes that committed"] += is_unknown and is_stored
            if not record["error"]:
                report.record_check("acknowledged_commit_stored", is_stored, record)
            if record["is_committed"]:
                marker_values[table, key] += 1
                if not record.get("commit_ts"):
                    self.set_commit_timestamp(record, resolution)
        for record in writes:
            if stored and record["error"] and record["error"] not in UNKNOWN_CODES:
                table, key, _ = record["marker"]
                report.record_check("failed_commit_absent", stored[table].get(key, 0) <= marker_values[table, key], record)
        report.statistics["commits without an exact timestamp"] = len(self.uncertain_ranges)

    def set_commit_timestamp(self, record: Record, resolution: Record) -> None:
        low = resolution.get("low") or self.acknowledged.get_maximum_before(record["start"])
        record["commit_ts"] = high = resolution.get("high") or self.requested.get_minimum_after(record["end"] + 20)
        record["rows_after_commit"] = resolution.get("rows_after_commit", {})
        if high - low > 1:
            # It held its locks from the end of its request until its commit, so it precedes every later conflicting writer.
            record["commit_ts"] = min(high, max(low + 1, self.requested.get_minimum_after(record["end"]) - 1))
            self.uncertain_ranges.append((low, high, {operation[1] for operation in record["operations"]}))
