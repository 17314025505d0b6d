"""Runs statements on a local Tessel cluster, and reads its use of resources."""

import contextlib
import json
import os
import pathlib
import subprocess
import time
import urllib.request


class Cluster:
    def __init__(self, data_directory: pathlib.Path) -> None:
        self.nodes = json.loads((data_directory / "cluster.json").read_text())["nodes"]
        self.data_directory = data_directory
        self.stores = [node for node in self.nodes if node["role"] == "store"]
        self.url: str = next(node["sql_passfile_url"] for node in self.nodes if node["role"] == "gateway")

    def run_sql(self, statements: list[str]) -> str:
        script = "".join(statement + ("\n" if statement.startswith("\\") else ";\n") for statement in statements)
        command = ["psql", self.url, "-XAt", "-v", "ON_ERROR_STOP=1"]
        return subprocess.run(command, check=True, input=script, stdout=subprocess.PIPE, text=True).stdout

    def read_cpu_seconds(self) -> float:
        # The ID is that of clock_getcpuclockid(3). Unlike a sum over /proc/PID/task, that clock includes the threads that have ended.
        return sum(time.clock_gettime(~node["pid"] << 3 | 2) for node in self.nodes)

    def read_query_cpu_seconds(self) -> float:
        """Returns the CPU time of the stores' query threads, which are those with a nice value 3 above that of their process."""
        nanoseconds = 0
        for store in self.stores:
            priority = os.getpriority(os.PRIO_PROCESS, store["pid"])
            for path in pathlib.Path(f"/proc/{store['pid']}/task").iterdir():
                with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                    if os.getpriority(os.PRIO_PROCESS, int(path.name)) == priority + 3:
                        nanoseconds += int((path / "schedstat").read_text().split()[0])
        return nanoseconds / 1e9

    def measure_background_cores(self, seconds: float) -> float:
        start_cpu = self.read_cpu_seconds()
        time.sleep(seconds)
        return (self.read_cpu_seconds() - start_cpu) / seconds

    def sum_io_counter(self, name: str) -> int:
        """Returns the sum of a field of /proc/PID/io over all nodes."""
        return sum(read_process_field(node["pid"], "io", name) for node in self.nodes)

    def sum_metric(self, name: str) -> float:
        """Returns the sum of a metric without labels over the stores, which must be insecure."""
        total = 0.0
        for store in self.stores:
            with urllib.request.urlopen(store["http_url"] + "/metrics") as response:
                total += sum(float(line.split()[1]) for line in response.read().decode().splitlines() if line.startswith(name + " "))
        return total

    def reset_peak_memory(self) -> None:
        for store in self.stores:
            pathlib.Path(f"/proc/{store['pid']}/clear_refs").write_text("5")

    def read_peak_store_bytes(self) -> int:
        """Returns the highest resident size that a store has had since its start or reset_peak_memory."""
        return max(read_process_field(store["pid"], "status", "VmHWM") for store in self.stores) * 1024

    def evict_segment_files(self, includes_dirty_pages: bool = True) -> list[pathlib.Path]:
        """Removes the segment files from the page cache, and returns their paths. Writing dirty pages takes a sync, which delays commits."""
        paths = []
        for path in self.data_directory.glob("store-*/segments/*.segment"):
            # A store deletes the file of a segment that it has rebuilt.
            with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
                if includes_dirty_pages:
                    os.fsync(file.fileno())
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
                paths.append(path)
        return paths


def read_process_field(pid: int, file_name: str, field_name: str) -> int:
    lines = pathlib.Path(f"/proc/{pid}/{file_name}").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith(field_name + ":"))
