-- account_balance
-- parameters: 1
SELECT balance FROM accounts WHERE account_id = $1;
-- account_statement
-- parameters: 1
SELECT created_at, transfer_id, amount FROM entries
WHERE account_id = $1 ORDER BY created_at DESC, transfer_id DESC LIMIT 50;
-- account_reconciliation
-- parameters: 1
SELECT a.balance - a.opening_balance
       - (SELECT coalesce(sum(amount), 0) FROM entries WHERE account_id = $1) AS difference
FROM accounts a WHERE a.account_id = $1;
-- merchant_hourly_volume
-- parameters: 1 | 2024-03-12 07:30+00
SELECT date_trunc('hour', created_at) AS hour, status, count(*), sum(amount), sum(fee)
FROM transfers WHERE merchant_id = $1 AND created_at >= $2
GROUP BY 1, 2 ORDER BY 1, 2;
-- total_balance
SELECT currency, sum(balance - opening_balance) AS drift, count(*) AS account_count
FROM accounts GROUP BY currency ORDER BY currency;
-- trial_balance
-- parameters: 2024-03-12 07:30+00
SELECT currency, sum(amount) AS net, count(*) AS entry_count
FROM entries WHERE created_at >= $1 GROUP BY currency ORDER BY currency;
-- risk_by_channel
-- parameters: 30 | 2000
SELECT channel, card_country, count(*), sum(amount), avg(risk_score),
       count(*) FILTER (WHERE status = 'disputed') AS disputed_count
FROM transfers WHERE risk_score >= $1 AND amount >= $2
GROUP BY channel, card_country ORDER BY channel, card_country;
-- largest_risky_transfers
-- parameters: 30 | 2024-03-12 07:30+00
SELECT transfer_id, merchant_id, amount, reference FROM transfers
WHERE risk_score >= $1 AND created_at >= $2
ORDER BY amount DESC, transfer_id LIMIT 100;
-- fees_by_category
-- parameters: 2024-03-12 07:30+00 | 2
SELECT m.category, t.currency, sum(t.fee), count(*)
FROM transfers t JOIN merchants m USING (merchant_id)
WHERE t.created_at >= $1 AND m.risk_tier >= $2
GROUP BY 1, 2 ORDER BY 1, 2;
-- card_velocity
-- parameters: 2024-03-12 07:30+00 | 12
SELECT debit_account_id, count(*) AS transfer_count, count(DISTINCT merchant_id) AS merchant_count
FROM transfers WHERE created_at >= $1
GROUP BY debit_account_id HAVING count(*) >= $2
ORDER BY transfer_count DESC, debit_account_id LIMIT 100;
-- full_reconciliation
SELECT a.account_id, a.balance - a.opening_balance - coalesce(e.total, 0) AS difference
FROM accounts a
LEFT JOIN (SELECT account_id, sum(amount) AS total FROM entries GROUP BY account_id) e USING (account_id)
WHERE a.balance - a.opening_balance <> coalesce(e.total, 0);
