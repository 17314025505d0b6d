"""Runs statements on a local Tessel cluster, and reads its CPU time."""

import json
import pathlib
import subprocess
import time


class Cluster:
    def __init__(self, data_directory: pathlib.Path) -> None:
        self.nodes = json.loads((data_directory / "cluster.json").read_text())["nodes"]
        self.url: str = next(node["sql_passfile_url"] for node in self.nodes if node["role"] == "gateway")

    def run_sql(self, statements: list[str]) -> str:
        script = "".join(statement + ("\n" if statement.startswith("\\") else ";\n") for statement in statements)
        command = ["psql", self.url, "-XAt", "-v", "ON_ERROR_STOP=1"]
        return subprocess.run(command, check=True, input=script, stdout=subprocess.PIPE, text=True).stdout

    def read_cpu_seconds(self) -> float:
        paths = (path for node in self.nodes for path in pathlib.Path(f"/proc/{node['pid']}/task").glob("*/schedstat"))
        return sum(int(path.read_text().split()[0]) for path in paths) / 1e9

    def measure_background_cores(self, seconds: float) -> float:
        start_cpu = self.read_cpu_seconds()
        time.sleep(seconds)
        return (self.read_cpu_seconds() - start_cpu) / seconds
