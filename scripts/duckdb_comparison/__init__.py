"""The parts of scripts/compare-duckdb. A workload is a module with load_tables, list_queries and list_write_commands."""
