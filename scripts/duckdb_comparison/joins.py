"""Large joins, groupings and windows over the ledger's tables, which are not among its dashboard queries."""

from .cluster import Cluster
from .ledger import list_write_commands, load_tables
from .measurement import Query

__all__ = ["list_queries", "list_write_commands", "load_tables"]

STATEMENTS = {
    "fact_join": """
        SELECT t.channel, count(*), sum(e.amount) FROM transfers t JOIN entries e USING (transfer_id) GROUP BY 1 ORDER
        BY 1""",
    "two_key_join": """
        SELECT count(*), sum(t.fee) FROM transfers t JOIN entries e ON e.transfer_id = t.transfer_id AND e.account_id =
        t.debit_account_id WHERE e.amount <> -t.amount OR t.risk_score > 50""",
    "self_join": """
        SELECT count(*), sum(a.amount + b.amount) FROM entries a JOIN entries b ON a.transfer_id = b.transfer_id AND
        a.amount < b.amount""",
    "text_key_join": """
        SELECT count(*), max(a.amount) FROM transfers a JOIN transfers b ON a.reference = b.reference WHERE b.risk_score
        > 20""",
    "skewed_key_join": """
        SELECT a.country, count(*), sum(e.amount) FROM entries e JOIN accounts a USING (account_id) GROUP BY 1 ORDER BY
        1""",
    "anti_join": """
        SELECT count(*) FROM transfers t WHERE NOT EXISTS (SELECT 1 FROM entries e WHERE e.transfer_id = t.transfer_id
        AND e.amount > 5000)""",
    "join_chain": """
        SELECT a.country, m.category, sum(e.amount) FROM entries e JOIN transfers t USING (transfer_id) JOIN accounts a
        ON a.account_id = t.debit_account_id JOIN merchants m ON m.merchant_id = t.merchant_id WHERE e.amount > 0 GROUP
        BY 1, 2 ORDER BY 3 DESC LIMIT 5""",
    "selective_join": """
        SELECT count(*), sum(e.amount) FROM transfers t JOIN entries e USING (transfer_id) WHERE t.risk_score > 70""",
    "text_groups": """
        SELECT count(*) FROM (SELECT reference FROM transfers GROUP BY 1 HAVING count(*) > 1) d""",
    "pair_groups": """
        SELECT count(*) FROM (SELECT transfer_id FROM entries GROUP BY 1 HAVING sum(amount) <> 0) d""",
    "running_balance": """
        SELECT max(running) FROM (SELECT sum(amount) OVER (PARTITION BY account_id ORDER BY created_at, transfer_id) AS
        running FROM entries) w""",
    "median_per_account": """
        SELECT max(m) FROM (SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY amount) AS m FROM transfers GROUP BY
        debit_account_id) d""",
    "except": """
        SELECT count(*) FROM (SELECT transfer_id FROM entries EXCEPT SELECT transfer_id FROM transfers WHERE risk_score
        < 60) d""",
}


def list_queries(cluster: Cluster) -> list[Query]:
    cluster.run_sql(["ANALYZE"])
    return [Query(name, "join", [statement]) for name, statement in STATEMENTS.items()]
