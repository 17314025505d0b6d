"""Checks the records of features.py."""
import collections
import itertools

from client import UNKNOWN_CODES, Record
from features import JOURNAL_LENGTH, PARTITION_RETENTION_SECONDS, get_source_transfer
from history import History, Timeline
from report import Report

RECORD_TYPES = ("posting_insert", "posting_read", "feature_write", "orphans", "ticket", "subscriber_read")
# 23514: no partition exists after an outage. 55P03 and 57P01: the timeout and the loss of an advisory lock.
EXPECTED_CODES = (None, *UNKNOWN_CODES, "08006", "23503", "23505", "23514", "40001", "40P01", "55P03", "57P01", "58000")


class FeatureChecker:
    def __init__(self, history: History, report: Report):
        self.history, self.records, self.record_check, self.statistics = history, history.records, report.record_check, report.statistics

    def run_checks(self) -> None:
        for record in itertools.chain.from_iterable(self.records[record_type] for record_type in RECORD_TYPES):
            self.record_check("feature_error", record["error"] in EXPECTED_CODES or (record["error"] == "53100" and self.history.may_have_full_disk(record)), record)
            self.statistics[f"{record['type']} with result {record['error'] or 'ok'}"] += 1
        self.check_partitions()
        for record in self.list_successes("orphans"):
            self.record_check("no_orphan", not record["results"][0], record)
        self.check_tickets()
        self.check_subscriber()

    def list_successes(self, record_type: str) -> list[Record]:
        return [record for record in self.records[record_type] if not record["error"]]

    def check_partitions(self) -> None:
        """A drop must be due by a gateway's wall clock, which is the clients' own."""
        inserts = {record["key"]: record for record in self.records["posting_insert"]}
        for read in self.list_successes("posting_read"):
            counts = collections.Counter(key for key, in read["results"][0])
            wrong_keys = [key for key, count in counts.items() if count > 1 or not self.may_be_visible(inserts[abs(key)], read)]
            wrong_keys += [sign * key for key, insert in inserts.items() if insert["created_at"] + PARTITION_RETENTION_SECONDS > read["wall_time"]
                           and (key in counts or -key in counts or self.must_be_visible(insert, read)) for sign in (1, -1) if sign * key not in counts]
            self.record_check("partitions_have_commits", not wrong_keys, read, wrong_keys[:10])

    @staticmethod
    def may_be_visible(insert: Record, read: Record) -> bool:
        if "commit_ts" in insert and "read_ts" in read:
            return bool(insert["commit_ts"] <= read["read_ts"])
        return insert["error"] in (None, *UNKNOWN_CODES) and insert["start"] < read["end"]

    @staticmethod
    def must_be_visible(insert: Record, read: Record) -> bool:
        return not insert["error"] and (insert["end"] < read["start"] or ("commit_ts" in insert and insert["commit_ts"] <= read.get("read_ts", 0)))

    def check_tickets(self) -> None:
        committed = [record for record in self.records["ticket"] if len(record["results"]) >= 3]
        counts = collections.Counter((record["key"], record["results"][1][0][0]) for record in committed)
        for record in committed:
            self.record_check("advisory_lock_excludes", counts[record["key"], record["results"][1][0][0]] == 1, record)

    def check_subscriber(self) -> None:
        reads = self.list_successes("subscriber_read")
        numbers = range(1, max((record["results"][0][0][0] for record in reads), default=0) + 1)
        weighted_sums = [0, *itertools.accumulate(number * (get_source_transfer(number)[1] - get_source_transfer(number)[0]) for number in numbers)]
        seen = Timeline([(record["end"], record["results"][0][0][0]) for record in reads])
        for record in reads:
            number = record["results"][0][0][0]
            journal = range(max(number - JOURNAL_LENGTH, 0) + 1, number + 1)
            expected = [number, len(journal), sum(journal), weighted_sums[number]]
            self.record_check("subscriber_has_whole_transactions", record["results"][0][0] == expected and number >= seen.get_maximum_before(record["start"]), record, expected)
        for record in self.records["subscriber_end"]:
            self.record_check("subscriber_catches_up", record["actual"] == record["expected"], record)
