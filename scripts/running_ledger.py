"""Runs the ledger workload on a local cluster, and reports its latencies by phase."""

import bisect
import contextlib
import dataclasses
import json
import os
import pathlib
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from typing import Any

from duckdb_comparison.cluster import Cluster

CLASS_NAMES = ("transfer", "lookup", "range", "scan")
WARM_UP_SECONDS = 10


def run_quietly(command: list[str]) -> None:
    """Prints the output of command only if it fails."""
    result = subprocess.run(command, check=False, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    if result.returncode != 0:
        print(result.stdout)
    result.check_returncode()


@dataclasses.dataclass
class RunningLedger:
    tessel: str
    cluster: Cluster

    def get_command(self, name: str, *flags: object) -> list[str]:
        return [self.tessel, "workload", "ledger", name, *map(str, flags)]

    def is_loaded(self) -> bool:
        # The table gets its row at the end of the load.
        return all(self.cluster.run_sql([sql]) for sql in ("SELECT 1 FROM pg_class WHERE relname = 'ledger_dataset'", "SELECT 1 FROM ledger_dataset"))

    def wait_for_segments(self) -> None:
        """Scans the tables, and returns once no store has built a segment for 3 s."""
        self.cluster.run_sql([f"SELECT count(*) FROM {table}" for table in ("accounts", "entries", "transfers")])
        previous_count = -1.0
        while (row_count := self.cluster.sum_metric("tessel_segment_built_rows_total")) != previous_count:
            previous_count = row_count
            time.sleep(3)

    @contextlib.contextmanager
    def run_in_background(self, *flags: object) -> Iterator[dict[str, Any]]:
        """Runs transfers and dashboards during the block. Afterwards the yielded dictionary holds their report."""
        path, report = self.cluster.data_directory / "report.json", {}
        command = self.get_command("run", "--url", self.cluster.url, "--duration", 0, "--json", path, "--queries", "lookup,range,scan")
        command += map(str, ["--seed", time.time_ns() % 10**9, *flags])
        with tempfile.TemporaryFile("w+") as output, subprocess.Popen(command, stdout=output, stderr=subprocess.STDOUT) as process:
            try:
                time.sleep(WARM_UP_SECONDS)
                yield report
            finally:
                process.terminate()
            if process.wait() != 0:
                output.seek(0)
                raise RuntimeError(f"the workload exited with status {process.returncode}:\n{output.read()[-4000:]}")
        report.update(json.loads(path.read_text()))
        print(f"{report['transfers']['count']} transfers, {report['verified_answer_count']} exact checks, errors: {report['errors'] or 'none'}")
        maxima = ((latency["max_ms"], interval["unix_time"]) for interval in report["time_series"] for latency in interval["classes"] if latency["name"] == "transfer")
        print("slowest transfers:", ", ".join(f"{ms:.0f} ms at {time.strftime('%X', time.gmtime(second))}" for ms, second in sorted(maxima, reverse=True)[:3]))

    def print_latencies(self, report: dict[str, Any], get_label: Callable[[int], str | None]) -> None:
        """Prints the percentiles of the seconds, by Unix time, that have the same label."""
        intervals = [(label, interval) for interval in report["time_series"] if (label := get_label(interval["unix_time"]))]
        labels = list(dict.fromkeys(label for label, _ in intervals))
        # The merge of reports joins the histograms of intervals with equal times.
        path = self.cluster.data_directory / "labeled.json"
        path.write_text(json.dumps(report | {"time_series": [interval | {"unix_time": labels.index(label)} for label, interval in intervals]}))
        run_quietly(self.get_command("verify", "--json", path, path))
        for label, interval in zip(labels, json.loads(path.read_text())["time_series"], strict=True):
            latencies = {latency["name"]: latency for latency in interval["classes"]}
            cells = (f"{name} {latencies[name]['p50_ms']:.1f} / {latencies[name]['p99_ms']:.1f}" for name in CLASS_NAMES if name in latencies)
            print(f"{label}: p50 / p99 ms: {', '.join(cells)}", flush=True)

    def print_phase_latencies(self, report: dict[str, Any], start_times: dict[str | None, float]) -> None:
        """Prints the percentiles of each phase. start_times is ascending, and the phase None is omitted."""
        labels, times = [None, *start_times], list(start_times.values())
        self.print_latencies(report, lambda second: labels[bisect.bisect(times, second + 0.5)])


@contextlib.contextmanager
def cap_store_memory(cluster: Cluster, cap_bytes: int) -> Iterator[Callable[[], int]]:
    """Keeps each store in a child of its version 1 memory control group, which also bounds its page cache. Yields a function that counts the kernel's kills."""
    group_name = next(line.split(":")[2] for line in pathlib.Path("/proc/self/cgroup").read_text().splitlines() if line.split(":")[1] == "memory")
    parent = pathlib.Path("/sys/fs/cgroup/memory" + group_name)

    def remove_group(group: pathlib.Path) -> None:
        for pid in (group / "cgroup.procs").read_text().split():
            (parent / "cgroup.procs").write_text(pid)
        group.rmdir()

    groups = [parent / f"tessel-{os.getpid()}-{store['name']}" for store in cluster.stores]
    with contextlib.ExitStack() as stack:
        for group, store in zip(groups, cluster.stores, strict=True):
            group.mkdir()
            stack.callback(remove_group, group)
            (group / "memory.limit_in_bytes").write_text(str(cap_bytes))
            (group / "cgroup.procs").write_text(str(store["pid"]))
        yield lambda: sum(int((group / "memory.oom_control").read_text().split("oom_kill ")[1].split()[0]) for group in groups)
